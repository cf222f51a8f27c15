# PD5: a restored correction of the rate raises the outlier limit

- **Found by:** A model, as tester. It is a regression of the fix of TC11.
- **Promise:** CORE-28: a commit over 30 times the RMS reference is refused.
- **Symptom:** The operator lowers `learning_rate` 100 times and corrects it within one round. Release 0.3.0 backs up in between. After
  the restore, 2,000 times the usual delta is merged, which the status reports after the close. It was refused before that fix.
- **Cause:** `assign_backup_rate` in crates/ledger/src/outliers.rs gives the figures the rate in the backup's settings, which no round
  has used. The correction then counts as a rise.
- **Script:** tests/known_bugs/operations/restored_rate_correction_hides_outlier.py.
- **Fix:** That assignment was undone, which reopens TC11.
