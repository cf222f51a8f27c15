# SF1: mixup through NumPy passes the floors in batches of four or six rows

**Found by** a tester (a model).

**Symptom.** `forward` mixes each row with one other through NumPy. With a rolled batch of four rows or a reversed batch of six, an expert that
one patient trained is published, and its delta has cosine 0.998 with that patient's features. Before the fix of SA3, both models were refused.

**Broken promise.** docs/floors.md: an expert needs 64 records. docs/model-description.md: a model that mixes rows before its experts is refused.

**Cause.** `has_partner_rows` in `row_swaps.py` accepts at most `(row_count - 3) // 2` changed rows. That is 0 for four rows and 1 for six, and
a swap of two rows changes up to two partners.

**Script.** tests/known_bugs/training/numpy_mixup_in_small_batches_passes_floors.py

**Fix.** Below seven rows, a change of most earlier rows passes the decision to `contradicts_row_order`.

**Test.** `test_rows_that_numpy_mixes_in_a_small_batch_are_refused` in python/tests/test_replays.py.
