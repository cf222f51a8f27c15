# UB9: the layer before a head's BatchNorm publishes its few labelled patients

**Found by.** A model, as tester.

**Broken promise.** PRIV-15, and docs/floors.md: each branch, such as a head, counts only the records that reached it.

**Symptom.** Three of 1,024 patients have a second task's label, and the others have `ignore_index`. The head is the site's own
class: linear, BatchNorm, linear. The last two layers are withheld with 3 of 64 records, but the first is published. Its delta's
first three singular vectors hold 0.98 to 0.99 of those patients' hidden vectors, and at most 0.49 of any other's.

**Cause.** BatchNorm's backward pass gives every row of the batch a small gradient, so the first layer's `BranchObserver` in
python/moefed/torch/observe/observers.py credits all rows. `Withholding` in loop/withholding.py uses the innermost branch's count
alone, although only three rows of the enclosing head's output have a gradient.

**Script.** tests/known_bugs/training/batch_norm_in_head_publishes_labelled_patients.py; `--control` omits the trigger.

**Fix.** If a branch's output gradient is the very tensor that a BatchNorm's backward pass returned, the rows are read from the
gradient of that BatchNorm's output.

**Costs and limits.** Two gradients of one BatchNorm stay referenced. UB9b remains.

**Test.** `test_layer_before_a_batch_norm_counts_only_labelled_rows`.
