# TC4b: undoing a revert after more than four rounds publishes a merged outlier without reporting it

- **Found by:** A model, while fixing TC4.
- **Promise:** CORE-29, OPS-32: the status names a site whose outlier is in a recent version.
- **Symptom:** Version 1 has an outlier and is reverted. Ten rounds later a revert to version 1 causes no problem in the status.
- **Cause:** `remove_expired_outliers` in crates/ledger/src/outliers.rs also counted the rounds during which the outlier was reverted.
- **Fix:** From feature level 4 on, a reverted entry stays while a retained version contains it. It expires four rounds after the revert
  that republishes it.
- **Test:** `merged_outlier_is_reported_for_four_rounds_after_an_old_revert_is_undone` in crates/ledger/tests/ledger/outliers.rs.
- **Cost:** The version before a reverted outlier is retained as long as a version with that outlier, unless the disks are full.
