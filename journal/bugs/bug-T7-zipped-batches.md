# T7: zipped iterators credited the wrong patients

- **Found by** a model, as tester of training.
- **Symptom.** One patient's views counted as the 1,024 patients of another dataset.
- **Cause.** The second iterator replaced identifiers that no pass had used.
- **Fix.** The forward pass raises `InvalidInputError` if the first iterator is still suspended at that batch.
- **Test.** `test_zipped_iterators_are_an_error_but_a_skipped_batch_is_not`.
- **Limits.** Prefetching from one iterator is not detected, because it resembles skipped batches.
