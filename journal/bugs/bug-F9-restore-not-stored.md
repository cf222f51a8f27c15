# F9: a restore that `submit` saw was not stored

**Found by.** A model, as tester of the site client.

**Symptom.** `site receipts` showed `accepted` for a discarded round.

**Cause.** Only a sync stored the round's `restores`.

**Fix.** Every observed round stores them.

**Test.** `submission_to_a_restored_cluster_updates_the_stored_receipts` in
crates/client/tests/simulated/stored_state.rs.
