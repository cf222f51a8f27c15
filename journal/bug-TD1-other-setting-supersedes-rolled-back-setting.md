# TD1: a change of another setting makes the restore omit a rolled-back one

- **Found by:** A model, as tester.
- **Promise:** OPS-07: a restore repeats the recorded changes of the settings.
- **Symptom:** A rollback of the disks removes a change of `max_token_count`. The operator changes `retained_rounds` and restores a backup.
  The restored cluster has the old `max_token_count`.
- **Cause:** An action carries all settings, so the later one has the old value. `has_same_subject` in crates/client/src/admin/history.rs
  let it supersede the rolled-back one.
- **Fix:** After a rollback, a restore takes from each action only the keys in which it differs from its predecessor in the same log. The
  log's copy stores the settings before the first change for that.
- **Test:** Case TD1, and the model test of YE4.
- **Limits:** An action applies whole if it has changed no key, or if the history has not copied it or the settings before it. A command
  that changes one key and sets another to the value which the rolled-back cluster already has counts only for the first.
