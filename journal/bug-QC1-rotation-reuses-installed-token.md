# QC1: rotation reuses installed token (open)

**Found by.** A model, as tester.

**Symptom.** `account rotate-token` reports that the old token no longer works, but issues that same token again.

**Cause, by reading.** `begin_rotation` (crates/provision/src/credentials.rs:202) reuses the pending token even if the account's file has
it, or the caller authenticated with it; the ledger takes an equal hash as success (crates/ledger/src/accounts.rs, `rotate_token`). Possible
fix: after completing a resumed rotation, rotate once more to a new token.

**Fix.** There was no time to try one.

**Test.** Case QC1 of tests/known_bugs, expected to fail.
