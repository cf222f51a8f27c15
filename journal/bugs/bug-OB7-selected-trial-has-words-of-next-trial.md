# OB7: a selected trial also has the words of the next trial's first batch

- **Found by:** a model, as tester. Release 0.3.0 has it too.
- **Promise:** PRIV-16: the row of a rare word is withheld.
- **Symptom:** Two trials begin at the base, and the first is restored. The embedding row of a word with one record in it is published.
- **Cause:** `RollbackDetector._observe_change` (python/moefed/torch/observe/rollbacks.py) copies a trial's usage at the next trial's first
  step, when that batch's words have been counted.
- **Script:** tests/known_bugs/training/selected_trial_has_words_of_next_trial.py.
- **Fix:** A meter keeps its usage from before the passes that it has counted since the last sample of the weights. A trial, a table's
  history and a snapshot before a step use that copy.
- **Cost:** One copy of each table's token counts in each step.
- **Tests:** the script, and `test_selected_trial_has_no_words_of_the_next_trial` in python/tests/test_rollbacks.py.
