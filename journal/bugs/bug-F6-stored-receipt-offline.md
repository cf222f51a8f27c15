# F6: a stored receipt was not printed during an outage

**Found by.** A model, as tester of the site client.

**Symptom.** A repeated `submit` exited with 4 after the whole timeout.

**Cause.** Only the receipt of a round that the site had seen published was used, and a quantized input asked the
cluster first.

**Fix.** Any stored receipt is returned, with a warning, after 10 s without an answer. Cost: a repeated input queries
the round first.

**Test.** `unreachable_cluster_prevents_neither_a_stored_receipt_nor_a_spool` in
crates/client/tests/simulated/stored_state.rs.
