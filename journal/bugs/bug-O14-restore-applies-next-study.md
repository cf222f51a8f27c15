# O14: restoring a finished study applies the next study's settings

- **Found by:** A model, as tester of operations.
- **Symptom:** `best_metric` became `off`, and the best version was released.
- **Cause:** Entries named no study.
- **Fix:** They do, and only actions on accounts cross studies.
- **Test:** `operator_history::restore_of_a_finished_study_takes_only_account_actions_from_the_next` (end to end).
