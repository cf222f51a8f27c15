# UB7b: `codes @ table` discards a bare table

**Found by.** A model, while fixing UB7.

**Symptom.** A bare matrix with a row that has no gradient in some step is discarded in that round, without an error, unless its
module computes `features[..., None] * weight` from its first input, outside of `torch.compile` and checkpointing.

**Earlier.** The fix of UB7 recognizes only that product. Elsewhere a row's gradient is a sum over the batch, which does not show its
records. An error would stop sites at which only some rounds have such a step.

**Fix.** `sums_matrix_rows` recognizes `data @ table`, where `data` is non-zero exactly where the module's first input is. UB7c
remains.

**Test.** `test_feature_tokenizer_counts_the_records_of_each_row`.
