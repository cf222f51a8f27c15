# XC8: a rehearsed restore by an earlier release blocks `study start`

- **Found by:** A model, as tester.
- **Promise:** OPS-24, docs/study.md: the next study starts from the final backup.
- **Symptom:** With 0.3.0, the operator rehearses a restore on a trial cluster, empties the nodes and runs `cluster init`, which begins at
  version 0. After the upgrade, `study start` refuses the final backup: "a restore or another study has followed it".
- **Cause:** `find_backup_defect` in crates/client/src/admin/study.rs compares the backup's version with `get_known_version`, which includes
  the trial's `HistoryEntry::Restore`, although a complete copy of the backup's own log was made after that entry.
- **Script:** tests/known_bugs/operations/trial_restore_blocks_next_study.py.
- **Fix:** The check ignores the entries that precede a complete copy of the log of the backup's incarnation.
- **Test:** Case XC8.
