# QC8: second init revives site revoked in earlier study (open)

**Found by.** A model, as tester.

**Symptom.** A second `cluster init` reactivates a site that this directory has just listed as revoked.

**Cause, by reading.** `recreate_cluster` (crates/client/src/admin/study.rs:54) derives the accounts from actions only. A study's inherited
states are in its genesis, which `update_history` (recording.rs) never copies. By reading, the same for rotations, and for a copy of the
directory that ran no command in the earlier study.

**Fix.** There was no time to try one.

**Test.** Case QC8 of tests/known_bugs, expected to fail.
