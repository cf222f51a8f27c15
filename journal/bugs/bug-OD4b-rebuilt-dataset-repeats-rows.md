# OD4b: a rebuilt dataset still repeats rows (open)

- **Found by** a model, as developer of the fix of [OD4](bug-OD4-rebuilt-dataset-repeats-rows.md).
- **Symptom.** Lightning rebuilds the dataset in each partial epoch, and rows repeat before all have been trained.
- **Cause.** Each dataset object has its own pass. OD4's fix only spreads the rows at which those passes begin.
- **Test.** The tests with the mark `OD4B` in python/tests/test_callbacks.py are expected to fail. No further fix was tried.
