# TC4: undoing a revert publishes a merged outlier without reporting it

- **Found by:** A model, as tester. The journal of XA7 suspected it.
- **Promise:** CORE-29, OPS-32: the status and MoefedOutlierMerged name a site whose outlier is in a recent version.
- **Symptom:** Version 1 contains an outlier. After reverts to version 0 and back to version 1, the status has no problem.
- **Cause:** `revert_sizes` in crates/ledger/src/outliers.rs deletes the entries of `merged_outliers` after the target.
- **Script:** tests/known_bugs/operations/undone_revert_hides_merged_outlier.py.
- **Fix:** From feature level 4 on, a revert keeps the entries, and `list_merged_outliers` omits the rounds from which the latest version
  does not descend. TC4b covers an undoing after more than four rounds.
- **Test:** The script, and `merged_outlier_is_reported_again_after_its_revert_is_undone` in crates/ledger/tests/ledger/outliers.rs.
- **Cost:** The version before a reverted outlier is retained until the entry expires, unless the disks are full.
