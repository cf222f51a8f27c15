# F26: an outage left nothing to resume

**Found by.** A model, as tester of the site client.

**Symptom.** A quantized submission, or one with an unchanged shared tensor, failed before its spool was written.

**Cause.** Encoding asked the cluster for its feature level.

**Fix.** The level and the delta limit are stored in `encoding-limits`. A site that has not reached the cluster with
this release still needs one answer first.

**Test.** `unreachable_cluster_prevents_neither_a_stored_receipt_nor_a_spool` in
crates/client/tests/simulated/stored_state.rs.
