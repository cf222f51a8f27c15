# TC4: undoing a revert publishes a merged outlier without reporting it

- **Found by:** A model, as tester. The journal of XA7 suspected it.
- **Promise:** CORE-29, OPS-32: the status and MoefedOutlierMerged name a site whose outlier is in a recent version.
- **Symptom:** Version 1 contains an outlier. After reverts to version 0 and back to version 1, the status has no problem.
- **Cause:** `revert_sizes` in crates/ledger/src/outliers.rs deletes the entries of `merged_outliers` after the target.
- **Script:** tests/known_bugs/operations/undone_revert_hides_merged_outlier.py.
