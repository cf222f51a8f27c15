# QA9: status denies blocked rounds (open)

**Found by.** A model, as tester.

**Symptom.** QA9: the status says that rounds continue while a down and a read-only replica block them (OPS-30, OPS-31).

**Cause, by reading.** `list_blocking_problems` (crates/server/src/problems.rs) counts a replica that cannot write toward the majority.

**Fix.** There was no time to try one.

**Test.** Case QA9 of tests/known_bugs, expected to fail.
