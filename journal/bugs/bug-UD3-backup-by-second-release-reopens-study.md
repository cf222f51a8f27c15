# UD3: the restore of a backup by 0.2.0 reopened a finished study

- **Found by:** A model, as a remainder of RC5.
- **Symptom:** Release 0.2.0 backed up a finished study of a 0.3.0 cluster. The restored cluster accepted submissions.
- **Cause:** That release omits `is_finished` from the index.
- **Fix:** The restore also takes the study for finished if the backup has every action, one of them finished the study at the backup's
  version, and no `round resume` follows it.
- **Test:** Case UD3.
- **Cost and limits:** If such a backup also has a damaged action, which may be the `round resume`, the study is restored as open.
