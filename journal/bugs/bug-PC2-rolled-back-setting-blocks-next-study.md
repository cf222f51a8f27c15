# PC2: `study start` refuses the final backup after a rolled-back setting

- **Found by:** A model, as tester.
- **Promise:** docs/study.md: the next study starts from the finished study's last backup.
- **Symptom:** A rollback removes a change of one setting, and another setting changes later. After `study finish`, `backup create`
  and the emptying of the nodes, `study start` says that an action has followed the backup. A regression of the fix of TD1.
- **Cause:** crates/client/src/admin/study.rs refuses any result of `list_later_actions`, which now has the rolled-back change,
  although that precedes the backup.
- **Script:** tests/known_bugs/operations/rolled_back_setting_blocks_next_study.py.
- **Fix:** The merging of settings by key is undone. A restore repeats a change of the settings as recorded, unless the backup has a later one.
- **Test:** Case PC2.
- **Cost:** TD1 is open again.
