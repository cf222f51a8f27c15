# PC1: a restore applies a setting of a later study

- **Found by:** A model, as tester.
- **Promise:** OPS-07 and docs/backup.md: of a later study, only the changes to accounts apply.
- **Symptom:** The next study sets `max_token_count`. The operator restores the first study, changes another setting and restores again.
  The first study now has the next study's `max_token_count`. It takes a second epoch in the history, which an unrelated rollback
  or just concurrent `account` commands begin. A regression of the fix of TD1.
- **Cause:** `list_later_actions` in crates/client/src/admin/later_actions.rs accumulates `settings` over the actions of all studies.
  `select_repeated_actions` drops the other studies' actions only afterwards.
- **Script:** tests/known_bugs/operations/restore_applies_setting_of_later_study.py.
- **Fix:** The merging of settings by key is undone. A restore repeats a change of the settings as recorded, unless the backup has a later one.
- **Test:** Case PC1.
- **Cost:** TD1 is open again.
