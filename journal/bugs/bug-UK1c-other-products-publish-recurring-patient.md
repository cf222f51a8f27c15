# UK1c: other products publish the row of one patient who is in every step

**Found by.** A model, while fixing UK1b.

**Symptom.** As UK1b, for the bare matrices of UB7c.

**Open.** The records of these rows are unknown, as in UB7c. Withholding every such matrix would discard dense layers.

**Test.** The case `UK1c` in python/tests/test_word_counts.py, expected to fail.
