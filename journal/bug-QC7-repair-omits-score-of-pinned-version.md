# QC7: repair omits score of pinned version (open)

**Found by.** A model, as tester.

**Symptom.** After `backup repair` has supplied a pinned version's metrics, a revert still selects a worse best version.

**Cause, by reading.** crates/ledger/src/backup.rs:132 leaves repaired metrics out of the index, because `first_versions` is cleared when
the cluster opens.

**Fix.** There was no time to try one.

**Test.** Case QC7 of tests/known_bugs, expected to fail.
