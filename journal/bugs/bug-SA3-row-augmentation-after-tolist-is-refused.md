# SA3: row augmentation after tolist is refused

**Found by.** A model, as tester.

**Symptom.** A model reads its input with `tolist` or `numpy`, and masks 15% of each note's words in `forward`. The first step raises
`ModelMismatchError`, "their tokens are not in the order of the rows", although no row moves. It was accepted before the fix of L6b. So were
noise that is drawn for each row's length, a layer with dropout that is called on each row, and an argument that has the batch's length by chance.

**Broken promise.** docs/model-description.md: verification refuses a model whose tokens are not in the order of its rows.

**Cause.** `Examiner._examine_claims` in `examination.py` now applies `contradicts_row_order` of `row_swaps.py` to such a model. A permuted
row of another length consumes another number of random values, so the later rows get other masks, and that change is taken for a move.

**Fix.** Where autograd has found the order, only the last two rows are swapped, which leaves the random values of the earlier
rows unchanged. The model is refused if that changes one to four other rows, fewer than half of them, and repetitions change none.

**Costs and limits.** Mixing in NumPy is not detected in batches of under three rows, among more than three rows, or if it happens
to omit the last two.

**Test.** `test_rows_that_draw_different_numbers_of_random_values_count`, and case SA3 of tests/known_bugs.
