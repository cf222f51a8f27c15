# H4: `moefed receipts` listed one refusal several times

- **Found by** a model, as tester of client histories.
- **Symptom.** Each repetition of a refused begin, four or more rounds later, added a row.
- **Cause.** The ledger cannot see that the first record is in the archive, and records the refusal again.
- **Fix.** A node's list and the client's list of all pages keep the first receipt of each submission. That covers existing records
  too. A client that reads pages itself can still find a refusal on two of them.
- **Test.** `repeated_refusal_for_an_archived_base_is_listed_once` in crates/server/tests/simulated/receipts.rs.
