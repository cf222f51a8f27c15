# OC7: a restore repeats a setting that 0.3.0 changed in the next study

- **Found by:** A model, as tester.
- **Promise:** docs/backup.md: of a later study, only the changes to accounts apply.
- **Symptom:** 0.3.1 starts the next study, and the directory's last command is a `settings set` by 0.3.0. The restore of the first study
  gets that setting.
- **Cause:** An entry of 0.3.0 names no study. `list_positions` in crates/client/src/admin/history.rs recognized a study's start only at a
  multiple of 1,000,000, but 0.3.1 starts one at the Unix time.
- **Fix:** After a restore or a start that follows the backup, such an entry has the study of that incarnation's log, if there is a copy.
- **Test:** Case OC7.
