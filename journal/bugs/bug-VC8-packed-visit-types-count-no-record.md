# VC8: an LSTM of packed one-hot visits counts no record

**Found by.** A model, as tester.

**Broken promise.** CORE-08, and docs/floors.md: a changed tensor that no round could send raises `ModelMismatchError`.

**Symptom.** An LSTM reads packed one-hot visits of 1,024 patients, and the model uses each last visit's output. The submission
is `accepted`, and the encoder has 0 of 64 records. It is sent without packing, or with distinct feature values.

**Cause.** Probably `BranchObserver._create_locator` in python/moefed/torch/observe/observers.py: packed positions are located
only by their values, which several patients share. The `batch_sizes` and `sorted_indices` of the `PackedSequence` are not used.

**Script.** tests/known_bugs/training/packed_visit_types_count_no_record.py; `--control` omits the trigger.

**Earlier.** No fix was built. A locator from `batch_sizes` and `sorted_indices` would give the rows of the packed tensor, but no
replay verifies that those have the batch's order. Without that, it could credit one patient's visits to others.

**Fix.** If the values leave packed positions ambiguous, a replay traces each to the row that it reaches. The fix of UB3b
withholds the rare codes of such a layer.

**Cost.** One replay for each batch, until the layer meets the floors.

**Test.** `test_equal_packed_positions_credit_the_rows_that_they_reach`, and the script.
