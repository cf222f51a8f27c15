# XC11: a restore ends the report of an outlier that its weights contain

- **Found by:** A model, as tester.
- **Promise:** OPS-32, docs/merge.md: the status names the sites whose outlier was merged.
- **Symptom:** Version 1 contains an outlier, and is backed up and restored. The latest version still contains it, but the status no longer
  names it.
- **Cause:** `create_backup` in crates/ledger/src/backup.rs omits `merged_outliers`, and `from_restore` in crates/ledger/src/restore.rs does
  not rebuild it. Its expiry in crates/ledger/src/outliers.rs compares round numbers, which a restore raises by about 10^12.
- **Script:** tests/known_bugs/operations/restore_forgets_merged_outlier.py.
- **Fix:** At feature level 4, a backup holds the reported outliers, and their expiry does not count the numbers that a restore skips. If the
  version before an outlier is not retained, the status recommends a backup of it instead of a revert.
- **Cost:** A backup's index gains `merged_outliers`.
- **Test:** Case XC11.
