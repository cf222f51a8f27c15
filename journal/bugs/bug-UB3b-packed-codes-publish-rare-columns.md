# UB3b: packed or compiled codes publish their rare columns

**Found by.** A model, while fixing UB3.

**Symptom.** One patient's rare codes are published if a recurrent layer reads a `PackedSequence`. By the code, the same holds for
codes that are scaled or concatenated with an activation under `torch.compile` or reentrant checkpointing, or are concatenated
with one before an `nn.Conv1d`.

**Earlier.** Packed rows are in no order of records, so treating them as words would discard the common codes in every round. A
compiled or recomputed pass hides the graph that `find_data_columns` reads.

**Fix.** Each packed series is one record of its words. `find_data_columns` follows the channel axis of an `nn.Conv1d` through
transpositions. It also passes activations that preserve zero, because `cat([hidden, codes]).relu()` published a rare column too.
UB3c remains for sorted or selected series, and UB3d for compiled codes.

**Test.** `test_code_in_every_visit_of_one_packed_series_is_rare`, `test_channels_beside_an_activation_are_words` and
`test_codes_beside_a_sparse_activation_are_words`.
