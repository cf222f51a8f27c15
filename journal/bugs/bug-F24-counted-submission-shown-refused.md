# F24: a counted submission stayed refused after a second restore

**Found by.** A model, as tester of the site client.

**Symptom.** After an older and then a newer backup were restored, the site said `stale_base` for a submission in the
model.

**Cause.** A stored refusal was never confirmed.

**Fix.** A stored `stale_base` is looked up when its input is repeated, and once after each restore.

**Test.** `stored_receipt_follows_a_restore_that_discards_its_round_and_one_that_contains_it` in
crates/client/tests/simulated/stored_state.rs.
