# RC3: a restore reopens a study whose last round was unpublished

- **Found by:** A model, as tester.
- **Symptom:** A backup is taken after `study finish` and before the last round's publication, as when two nodes are down. Its restore
  opens a timed round and accepts submissions, and the output does not say so. `moefed actions` still ends with "finish the study".
  An earlier or a later backup restores a finished study.
- **Promise:** OPS-07 and OPS-23; docs/backup.md: a finished study is the same in the restored cluster.
- **Cause:** `create_backup` in crates/ledger/src/backup.rs takes `is_finished` from `get_final_version`, which is absent while a round
  is closing. The action is in the backup, so `select_repeated_actions` does not repeat it.
- **Fix:** `plan_restore` takes the study as finished if the saved actions finish it and its final version, or a revert after that, follows
  the backup's version. This also corrects existing backups, and `study start` still refuses them.
- **Test:** tests/known_bugs/operations/restore_reopens_study_with_unpublished_round.py.
