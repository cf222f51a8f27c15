# UB3d: compiled codes beside an activation publish their rare columns

**Found by.** A model, while fixing UB3.

**Symptom.** One patient's rare codes are published if they are scaled or concatenated with an activation under `torch.compile` or
reentrant checkpointing.

**Open.** Such a pass hides the graph that `find_data_columns` reads. Taking every column for data was tried for UB3, and discards
the columns after a sparse ReLU.

**Test.** `test_compiled_codes_beside_an_activation_are_words`, expected to fail.
