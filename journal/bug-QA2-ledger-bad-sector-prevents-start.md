# QA2: ledger bad sector prevents start (open)

**Found by.** A model, as tester.

**Symptom.** QA2: one unreadable file of the ledger's log prevents a node's start (CORE-12, CORE-16).

**Cause, by reading.** crates/consensus/src/storage/mod.rs:80 starts a new generation only for `Corrupt`.

**Fix.** There was no time to try one.

**Test.** Case QA2 of tests/known_bugs, expected to fail.
