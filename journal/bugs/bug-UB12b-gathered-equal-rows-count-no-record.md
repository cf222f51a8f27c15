# UB12b: gathered equal rows count no record under a masked loss

**Found by.** A model, while fixing UB12.

**Symptom.** As in UB12, if an expert's rows are selected by `gather`, `index_select` or a split, or under `torch.compile` or
checkpointing.

**Fix.** The saved indexes of `gather` and `index_select` are read too.

**Limit.** A compiled graph has no such indexes, and reading those of a checkpoint would recompute it. Equal rows then credit no record,
and the receipt has the lower count. Crediting any of them would count one patient as another in each epoch.

**Test.** `test_equal_rows_credit_only_the_labelled_records`.
