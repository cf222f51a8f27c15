# QC6: restore overrides repeated outlier factor (open)

**Found by.** A model, as tester.

**Symptom.** The restore of a backup of 0.2.0 reports that it repeats `outlier_rms_factor=300`, but the cluster gets 30.

**Cause, by reading.** `from_restore` (crates/ledger/src/restore.rs:124) calls `migrate_outlier_factor` after `repeat_actions`.

**Fix.** There was no time to try one.

**Test.** Case QC6 of tests/known_bugs, expected to fail.
