# PC3: a rolled-back setting overrides a later command and the backup

- **Found by:** A model, as tester.
- **Promise:** OPS-07: a restore has the recorded settings.
- **Symptom:** After a rollback, `settings set --max-token-count 4000 --retained-rounds 7` confirms the first value and changes the
  second. The restore of the next backup has the rolled-back `max_token_count` of 50. A regression of the fix of TD1.
- **Cause:** `merge_settings` in crates/client/src/admin/later_actions.rs infers a command's keys from the values that differ.
  The history does not record which keys the command named.
- **Script:** tests/known_bugs/operations/rolled_back_setting_overrides_later_command.py.
- **Fix:** The merging of settings by key is undone. A restore repeats a change of the settings as recorded, unless the backup has a later one.
- **Test:** Case PC3.
- **Cost:** TD1 is open again.
