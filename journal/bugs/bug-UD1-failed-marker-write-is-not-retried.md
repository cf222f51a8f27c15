# UD1: a former node served again after one failed write of its marker

- **Found by:** A model, by reading the code.
- **Symptom:** Nodes that a restore had left out failed to write `ledger/replaced` at the first notice. After a restart out of the restored
  cluster's reach, they acknowledged a submission.
- **Cause:** Only the notice that set `superseding_version` wrote the marker.
- **Fix:** A task retries the write every second until it succeeds, whether or not further notices arrive.
- **Test:** Case UD1.
- **Cost and limits:** A node whose disk fails until its restart has no record, like one that was never reached (N1b).
