# XA5: The series of old versions retains a reverted version in place of a good one

**Found by.** A model, as tester.

**Promise.** OPS-13: a revert past a bad round discards at most as many good rounds as followed it.

**Symptom.** Round 32 is bad and is reverted to 31. At version 56, round 40 is found to be bad. The retained versions below it are 0, 16 and
the bad 32, so the revert discards 21 good rounds, against a limit of 16. The status does not mark version 32 as reverted.

**Cause.** `thin_versions` in `crates/ledger/src/version_series.rs` selects by version number alone. A reverted version keeps its position
in the series, and the target and the republished version are thinned.

**Script.** `tests/known_bugs/nodes/series_keeps_reverted_version.py`.

**Fix.** From feature level 4 on, the version that a revert publishes stays as long as any number that it undid, unless it is reverted itself.
`revert_after_an_earlier_one_discards_at_most_as_many_good_rounds_as_followed` in the ledger's tests checks five reverts over 200 rounds.

**Cost.** One more version for each such revert. The reverted ones stay too, so that the revert can be undone.
