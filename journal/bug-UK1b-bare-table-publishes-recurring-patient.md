# UK1b: `codes @ table` publishes the row of one patient who is in every step

**Found by.** A model, while fixing UK1.

**Symptom.** As in UK1, for the bare matrices of UB7b, if every row has a gradient in every step.

**Test.** The case `UK1b` in python/tests/test_word_counts.py, which is expected to fail.

**Open.** The records of these rows are unknown, as in UB7b. Withholding every such matrix would discard each dense layer that is
written as `features @ matrix`.
