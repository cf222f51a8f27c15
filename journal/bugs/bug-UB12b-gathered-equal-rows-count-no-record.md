# UB12b: gathered equal rows count no record under a masked loss

**Found by.** A model, while fixing UB12.

**Symptom.** As in UB12, if an expert's rows are selected by `gather`, `index_select` or a split, or under `torch.compile` or
checkpointing.

**Test.** The case `UB12b` in python/tests/test_word_counts.py, which is expected to fail.

**Open.** The fix of UB12 reads the indexes of one indexing operation. A compiled graph has none, and reading those of a
checkpoint would recompute it. Such rows stay ambiguous, and credit no record.
