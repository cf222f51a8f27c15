# X1, X2: a backup omitted a version that could be the best again

- **Found by** a model, as tester of the latest fixes.
- **Symptom:** after a restore, the version that all sites had validated (X1, a regression of the fix of N27), or the better one
  with few reporters (X2), was lost.
- **Cause:** a backup saved only the one of the two that was the best at that time.
- **Fix:** it saves both, and resumes each search with the result that does not depend on absences.
- **Test:** `backup_has_the_best_version_of_all_sites_and_the_better_one_with_few_reporters`.
- **Cost:** a backup holds up to one more version for each search.
