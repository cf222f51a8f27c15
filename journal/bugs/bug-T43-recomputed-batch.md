# T43: a recomputed batch took another batch's identifiers

- **Found by** a model, as tester of training.
- **Symptom.** An expert of one patient was sent after 200 epochs.
- **Cause.** Reentrant checkpointing repeats a pass after later calls of `add_records`.
- **Fix.** The sequence number of the running autograd node selects the identifiers.
- **Test.** `test_recomputed_batch_keeps_its_own_records`.
- **Limits.** Nested reentrant checkpoints were not tested.
