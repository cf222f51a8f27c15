# X4c: the restore of a backup by 0.3.0 resumes an ended search

- **Found by:** A model, as the remainder of X4 and X4b.
- **Symptom:** After the restore, a revert makes a pinned version of a search that `best_metric = off` had ended the best version.
- **Cause:** The backup does not record where a search began, so the restore imports every retained version's score.
- **Fix:** The restore derives the search's first version from the backup's records: the time at which `best_metric` last changed from
  `off`, and the last round that was published before it. A damaged record can only lower the result, and it never exceeds the backup's best
  version.
- **Test:** Case X4c.
- **Cost:** Such a restore reads the round records once more.
