# XA5: The series of old versions retains a reverted version in place of a good one

**Found by.** A model, as tester.

**Promise.** OPS-13: a revert past a bad round discards at most as many good rounds as followed it.

**Symptom.** Round 32 is bad and is reverted to 31. At version 56, round 40 is found to be bad. The retained versions below it are 0, 16 and
the bad 32, so the revert discards 21 good rounds, against a limit of 16. The status does not mark version 32 as reverted.

**Cause.** `thin_versions` in `crates/ledger/src/version_series.rs` selects by version number alone. A reverted version keeps its position
in the series, and the target and the republished version are thinned.

**Script.** `tests/known_bugs/nodes/series_keeps_reverted_version.py`.
