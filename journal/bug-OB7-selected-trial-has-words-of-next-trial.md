# OB7: a selected trial also has the words of the next trial's first batch

- **Found by:** a model, as tester. Release 0.3.0 has it too.
- **Promise:** PRIV-16: the row of a rare word is withheld.
- **Symptom:** Two trials begin at the base, and the first is restored. The embedding row of a word with one record in it is published.
- **Cause:** `RollbackDetector._observe_change` (python/moefed/torch/observe/rollbacks.py) copies a trial's usage at the next trial's first
  step, when that batch's words have been counted.
- **Script:** tests/known_bugs/training/selected_trial_has_words_of_next_trial.py.

**Open.** No fix was tried, for lack of time. A trial needs the word counts of its last step, which are copied only at growing intervals.
