# L6b: numpy mixup passes floors

**Found by.** A model, as tester.

**Symptom.** L6b: an expert that one patient trained is published, because NumPy mixes its rows into other patients' rows.

**Cause.** `examination.py` checks the row order only of tokens in which autograd finds no input. Moved rows that are added to
ordered ones are credited to the ordered rows' patients. The delta has cosine 0.998 with the patient's features.

**Fix.** A replay notices data that leaves PyTorch through `numpy`, `__array__` or `tolist`. If that precedes the first layer of
experts, and `add_records` names no partners, the pass is repeated with two rows swapped, as
[SA3](bug-SA3-row-augmentation-after-tolist-is-refused.md) describes.

**Costs and limits.** Two further forward passes in each verification of such a model. Mixing in NumPy after the first layer of
experts, mixing with an earlier batch, and wrong partners are not detected.

**Test.** `test_rows_that_move_outside_of_autograd_are_refused`, and case L6b of tests/known_bugs.
