# SG2: random mixup through NumPy passes the floors in batches of five or six rows

**Found by** a tester (a model).

**Symptom.** `forward` mixes each row with a partner from `np.random.permutation`. In batches of five or six rows, an expert that one patient
trained is published, and its delta has cosine 0.998 with that patient's features. Before the fix of SF1, the model was refused.

**Broken promise.** docs/floors.md: an expert needs 64 records. docs/model-description.md: a model that mixes rows before its experts is refused.

**Cause.** Below seven rows, `Examiner` in `examination.py` lets `contradicts_row_order` overrule `has_partner_rows`, also for the one changed row
that was conclusive before. By reading, its last test takes tokens that another seed changes for a generator's noise, and returns `False`.

**Script.** tests/known_bugs/training/random_numpy_mixup_in_small_batches_passes_floors.py

**Fix.** A few changed rows are conclusive again, in any batch. Only more of them leave the decision to `contradicts_row_order`, which
can still miss a random mixup in a batch of under seven rows.

**Test.** Case SG2 of tests/known_bugs.
