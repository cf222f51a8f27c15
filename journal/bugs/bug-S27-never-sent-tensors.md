# S27: tensors were never sent, in silence

- **Found by** a model, in the review of documented limits.
- **Symptom.** A head that was applied to chunks stayed at version 0.
- **Cause.** It counted no record, and the receipt listed only experts.
- **Fix.** `submit` raises `ModelMismatchError` with the remedy, also for a bare table. The receipt has `withheld_tensors`.
- **Test.** `test_head_that_receives_chunks_outside_of_forward_is_an_error`.
- **Limits.** Unused experts still do not revive.
