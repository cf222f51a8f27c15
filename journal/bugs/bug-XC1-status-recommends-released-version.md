# XC1: the version that undoes a merged outlier is released while the alert fires

- **Found by:** A model, as tester.
- **Promise:** OPS-32, docs/runbooks.md MoefedOutlierMerged: revert to the version that the status names.
- **Symptom:** Round 2 merges an outlier. At version 5 the status still says `moefed model revert --version 1`, which is refused: version 1
  has been released.
- **Cause:** `REPORTED_ROUND_COUNT` in crates/ledger/src/outliers.rs reports round r up to version r + 3, but crates/ledger/src/retention.rs
  keeps r - 1 only up to r + 2 if it is odd. `iterate_unrequired_versions` does not require the predecessor of a round in `merged_outliers`.
- **Script:** tests/known_bugs/operations/status_recommends_released_version.py.
- **Fix:** At feature level 4, the version before a reported round does not expire.
- **Cost and limits:** One more version is retained for each reported round. Full disks can still release them, so that rounds continue.
- **Test:** Case XC1.
