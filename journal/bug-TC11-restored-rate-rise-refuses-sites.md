# TC11: a restore from a backup by 0.3.0 refuses sites after a rise of `learning_rate`

- **Found by:** A model, as tester.
- **Promise:** docs/study.md: the outlier check expects the deltas to grow with `learning_rate`.
- **Symptom:** 0.3.0 creates a backup, and the rate then rises 100 times, without refusals. After the restore, which repeats that change,
  two of six sites are refused.
- **Cause:** By reading, that backup's `site_sizes` have no `learning_rate`. `find_oldest_rate` in crates/ledger/src/outliers.rs takes the
  rate of the first restored round for them, instead of the one in the backup's settings.
- **Script:** tests/known_bugs/operations/restored_rate_rise_refuses_sites.py.
- **Fix:** From feature level 4 on, a restore assigns the rate in the backup's settings to the figures that have none.
- **Test:** The script, and `configured_rise_applies_if_the_restore_of_a_level_3_backup_repeats_it` in crates/ledger/tests/ledger/outliers.rs.
- **Cost:** None.
- **Limit:** By reading, if the rate rose in the last round before a backup by 0.3.0, its settings already have the new rate, and a third
  of the sites still lose one round.
