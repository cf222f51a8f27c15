# G4: a power loss lost a printed receipt

**Found by.** A model, as tester of the clients.

**Symptom.** `site receipts` stayed empty, also after the sync of that round.

**Cause.** The receipt was not fsynced, and a missing one was fetched only during a close or for a stale base.

**Fix.** It is fsynced before it is returned, and a missing one is fetched once a later version is published. Cost: one
atomic write after each commit.

**Test.** `receipt_is_durable_when_it_is_returned` and
`sync_fetches_the_receipt_of_a_published_submission_whose_reply_was_lost` in
crates/client/tests/simulated/stored_state.rs.
