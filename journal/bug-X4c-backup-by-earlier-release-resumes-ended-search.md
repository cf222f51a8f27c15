# X4c: the restore of a backup by 0.3.0 resumes an ended search

- **Found by:** A model, as the remainder of X4 and X4b.
- **Symptom:** After the restore, a revert makes a pinned version of a search that `best_metric = off` had ended the best version.
- **Cause:** The backup does not record where a search began, so the restore imports every retained version's score.
- **Why it is open:** The record of a change of the settings has no version. The first version would have to be inferred from timestamps,
  and a result that is too high releases the true best version (O9, O16). That was not attempted. Unpin the versions of an ended search.
- **Test:** Case X4c, which is expected to fail.
