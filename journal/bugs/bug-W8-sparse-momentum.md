# W8: a sparse momentum buffer raised an error in a step

- **Found by** a model, as tester of the floors' change.
- **Symptom.** `optimizer.step()` raised a RuntimeError.
- **Cause.** The client flattened the buffer to test if it is constant.
- **Fix.** A sparse tensor is not initial state.
- **Test.** `test_sparse_momentum_buffer_is_reset`.
