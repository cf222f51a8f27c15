# PC4: a restore of a backup by 0.2.0 has the wrong `outlier_rms_factor`

- **Found by:** A model, as tester.
- **Promise:** COMPAT-06 and OPS-07: the factor 300 becomes 30, and recorded settings are repeated.
- **Symptom:** With a second epoch in the history and a change of `max_close_delay` after the upgrade, the restored factor is 300
  instead of 30. Conversely, an explicit `--outlier-rms-factor 300` is restored as 30. A regression of the fix of TD1.
- **Cause:** `list_later_actions` in crates/client/src/admin/later_actions.rs merges into the backup's unmigrated settings.
  `has_later_level_3_settings` in crates/ledger/src/restore.rs then infers the wrong level from the merged action.
- **Script:** tests/known_bugs/operations/merged_settings_restore_earlier_outlier_factor.py.
- **Fix:** The merging of settings by key is undone. A restore repeats a change of the settings as recorded, unless the backup has a later one.
- **Test:** Case PC4.
- **Cost:** TD1 is open again.
