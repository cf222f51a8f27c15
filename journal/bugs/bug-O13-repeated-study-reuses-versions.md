# O13: a repeated `study start` reuses version numbers

- **Found by:** A model, as tester of operations.
- **Symptom:** A site got other weights under a version that it had seen, and kept `accepted` for a round of no model.
- **Cause:** The first version depended only on the backup.
- **Fix:** A study begins at the Unix time in milliseconds, as a restore does.
- **Test:** `operator_history::older_copy_of_the_directory_does_not_repeat_the_versions_of_a_study_or_a_restore` (end to end).
- **Cost and limits:** A study no longer begins at a multiple of 1,000,000. Feature level 4.
