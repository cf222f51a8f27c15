# F10: a sync wrote a new model in the old shapes

**Found by.** A model, as tester of the site client.

**Symptom.** After a repeated `cluster init`, `site sync` wrote the new weights under the first model's shapes.

**Cause.** The stored layout was trusted while `cluster_id` and `first_version` were equal.

**Fix.** Rounds carry `layout_hash` and `incarnation_id`. The site stores them in `origin`, and compares every round
with them in `RoundWatcher::check_origin`. On a difference it discards its layout, cache and spool, and refuses the
receipts of the lost rounds. Cost: two optional response fields and one file. Nodes before 0.3.1 send neither field, so
with those only `first_version` is compared. An open site notices the change with its next query of the round, which a
submission need not make.

**Test.** `cluster_that_was_created_again_gets_no_spool_and_confirms_no_receipt_of_the_first` in
crates/client/tests/simulated/stored_state.rs.
