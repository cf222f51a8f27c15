# QA8: isolated node confirms hold (open)

**Found by.** A model, as tester.

**Symptom.** QA8: a node that the leader cannot reach confirms a hold that then expires (API-08).

**Cause, by reading.** crates/server/src/api/holds.rs:41-44 sleeps 500 ms and then trusts its local ledger, which may be 10 s old.

**Fix.** There was no time to try one.

**Test.** Case QA8 of tests/known_bugs, expected to fail.
