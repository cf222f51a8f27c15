# X4: a restore resumed a search that `off` had ended

- **Found by** a model, as tester of the latest fixes.
- **Symptom:** after a restore and a revert, a pinned version of the ended search was the best. A regression of the fix of O9.
- **Cause:** the restore imported the score of every retained version into every search.
- **Fix:** a backup records each search's lowest version, and the restore imports no score below it. Earlier releases did not record
  where a search began, so the restore of their backups still imports every retained version's score. X4b covers the upgrade.
- **Test:** `restore_does_not_resume_a_search_that_ended_before_or_after_the_backup`.
- **Cost:** backups at level 4 gain `search_first_versions`.
