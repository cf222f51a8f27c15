# QC6: a restore overrode a repeated outlier factor

- **Found by:** A model, as tester.
- **Symptom:** The restore of a backup of 0.2.0 reported that it repeated `outlier_rms_factor=300`, but the cluster got 30.
- **Cause:** The migration of level 2's default followed the repeated actions.
- **Fix:** From feature level 4 on, it is skipped if the last repeated settings were sent at level 3 or above. Migrating first would be
  wrong too: any change of the settings at level 2 carries the default of 300.
- **Test:** `restore_migrates_the_outlier_factor_only_if_the_last_settings_are_of_level_2` in crates/ledger, and case QC6.
