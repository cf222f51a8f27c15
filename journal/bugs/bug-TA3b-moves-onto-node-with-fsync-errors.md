# TA3b: moves begin repeatedly onto a node whose fsync fails

- **Found by** a model, while fixing TA3.
- **Symptom.** The node's `stripe_count` is at times above 0. Those stripes keep three other replicas.
- **Cause.** The node stays up while it has nothing to write, which ends its failure. The next move then stops it again.
- **Fix.** A failed node returns only after it has passed the [test of the data path](../node-health.md), which includes an fsync.
- **Test.** Case TA3b, which is the finder's script of TA3 with its fault and limits unchanged. It depended on timing, and mostly passed before the fix too.
