# OM1: with manual routing, a loop that restores the weights before each step sends nothing

- **Found by:** a model, as tester of OB9's fix, which caused it.
- **Promise:** PRIV-15: training is withheld only until 64 records have reached it.
- **Symptom:** Every round of first-order MAML is withheld with "0 of 64 records", although 1,024 patients trained it.
- **Cause:** After a rollback, `RollbackDetector._process_samples` (python/moefed/torch/observe/rollbacks.py) added the tokens of the step's
  passes again, but not their records.
- **Fix:** The meter keeps the records of the manual passes with gradients since the last sample, and adds them after the rollback.
- **Cost:** One more copy of each manual pass's records, whose time was not measured. OM1b is open again.
- **Test:** `test_manual_routing_has_the_records_of_gradients_that_are_applied_to_restored_weights` in python/tests/test_rollbacks.py. Two
  tests there expected no records of the first step after a rollback, and now expect them.
- **Script:** tests/known_bugs/training/manual_routing_meta_learning_is_always_withheld.py.
