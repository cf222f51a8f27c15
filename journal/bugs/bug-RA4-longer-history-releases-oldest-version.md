# RA4: longer history releases oldest version

**Found by.** A model, as tester.

**Symptom.** Raising `version_history` releases the oldest version of the series at once. In the test, 0, 4, 8, 12 and later versions are retained; after
the change, version 4 is gone. Passing a bad round 8 then goes back to version 0.

**Broken promise.** OPS-12 and OPS-13: a longer history retains at least as much, and a revert's loss is bounded.

**Cause, by reading.** `VersionSeries::thin_versions` in crates/ledger/src/version_series.rs keeps the newest expired version as an endpoint, also past its
turn in the series. Under a longer history that version is neither expired nor recent, and the older ones that would replace it are already released.

**Test.** tests/known_bugs/nodes/longer_history_releases_oldest_version.py.

**Fix.** From feature level 4 on, the series stores the newest version that has expired, and keeps it until a newer one expires.

**Regression test.** `longer_history_releases_no_version` in crates/ledger/tests/ledger/retention.rs.
