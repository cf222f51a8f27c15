# TG1: Missing weights count twice after a revert

- **Found by** a model, by reading the code. The test reproduces it.
- **Symptom.** A node lacks 54 blobs, and reports 63 after a revert to a version among them. Its reserve for repairs grows likewise.
- **Cause.** `scan_weights` in crates/blobs/src/inventory.rs recognized equal weights only in consecutive versions.
- **Fix.** It lists each blob once, with every range of versions that contains it, so the leader knows which releases make it unnecessary.
- **Test.** `missing_weights_that_a_revert_republishes_count_once` in crates/server/tests/simulated/damaged_stores.rs.
- **Cost.** The report's `missing_weights_bytes` has another type. No earlier release has that field.
