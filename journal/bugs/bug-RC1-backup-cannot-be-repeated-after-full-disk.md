# RC1: a backup cannot be repeated after a full disk

- **Found by:** A model, as tester.
- **Symptom:** The destination fills, or the command is killed, after `index` and before `index-copy`. `backup verify` then fails for the
  missing copy, and `backup create` refuses the directory as not empty.
- **Promise:** OPS-02, docs/backup.md: "The same command replaces an interrupted one".
- **Cause:** `create_incremental_backup` in crates/client/src/admin/backup/creation.rs declares neither `index` nor `index-copy.tmp`, and
  `write_index` writes `index` first. `find_damage` requires both files.
- **Fix:** `index` is written last. The marker declares `index-copy` and both temporary files, so the next run removes them.
- **Test:** tests/known_bugs/operations/backup_cannot_be_repeated_after_full_disk.py.
