# UB3b: packed or compiled codes publish their rare columns

**Found by.** A model, while fixing UB3.

**Symptom.** One patient's rare codes are published if a recurrent layer reads a `PackedSequence`. By the code, the same holds for
codes that are scaled or concatenated with an activation under `torch.compile` or reentrant checkpointing, or are concatenated
with one before an `nn.Conv1d`.

**Test.** The case `UB3b` in python/tests/test_word_counts.py, which is expected to fail.

**Open.** Packed rows are in no order of records, so treating them as words would discard the common codes in every round. A
compiled or recomputed pass hides the graph that `find_data_columns` reads.
