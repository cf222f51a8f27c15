# OD4b: a rebuilt dataset still repeats rows

- **Found by** a model, as developer of the fix of [OD4](bug-OD4-rebuilt-dataset-repeats-rows.md).
- **Symptom.** Lightning rebuilds the dataset in each partial epoch, and rows repeat before all have been trained.
- **Cause.** Each dataset object has its own pass. OD4's fix only spreads the rows at which those passes begin.
- **Fix.** A rebuilt dataset is recognized by some of its rows: see [the declared own loop](../declared-own-loop.md#the-remaining-rows).
- **Test.** `test_lightning_repeats_no_row_in_three_partial_epochs`.
