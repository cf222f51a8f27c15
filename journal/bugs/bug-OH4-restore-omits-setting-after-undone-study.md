# OH4: a restore omits a setting that 0.3.0 changed after an undone study

- **Found by:** A model, as tester of the fix of OC7, which caused it.
- **Promise:** OPS-07, docs/backup.md: a restore repeats the later changes to its own study's settings.
- **Symptom:** The old disks return after `study start`, and the directory's last command is a `settings set` by 0.3.0. A restore of the first
  study neither repeats nor names that setting.
- **Cause:** `list_positions` in crates/client/src/admin/history.rs assigned the entry to the study that began last, although it was undone.
- **Fix:** If a log of a later epoch was complete before the entry, the entry has that log's study.
- **Test:** Case OH4.
- **Cost and limits:** No cost. The directory knows of the return only from a command of 0.3.1 that reached the old disks.
