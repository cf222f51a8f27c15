# ZA2: an extra step on one patient's one-hot rows inherits the batch's identifiers

**Found by.** A model, as tester of the fixes of the PyTorch loop.

- Promise: the privacy floors (docs/floors.md). Class: leak. Regression of a21fba2 (T36); 14a18a2 refuses for missing records.
- Trigger: inside `iterate_batches`, a second step on other rows (a replay buffer, an oversampled rare case) with the same batch size and no `add_records`. The features are one-hot.
- Expected: refusal, or expert 3 withheld. Actual: accepted; only one patient trained expert 3, and its published delta has cosine 0.9996 with that patient's mean row.
- Cause: `_renew_held_records` (python/moefed/torch/observe/batches.py:185) compares unweighted row sums, which are equal for all one-hot rows.
- Script: one_hot_batch_inherits_records.py

**Fix.** A further step gets the held identifiers only if every input equals a copy of the first call's, element by element. That
costs one copy of each batch's inputs.

**Test.** `test_further_step_has_the_records_of_a_held_batch_only_with_its_inputs`, and case ZA2 of tests/known_bugs.
