# T17: `checkpoint_wrapper` raised a KeyError

- **Found by** a model, as tester.
- **Symptom.** `Site` raised a bare `KeyError` for a model with PyTorch's `checkpoint_wrapper`.
- **Cause.** The keys of `state_dict` omit `_checkpoint_wrapped_module`, and were looked up in `named_modules`, which has it.
- **Fix.** Each key is mapped to the tensor's real path. The wrapped module, and not its wrapper, is a branch.
- **Test.** `test_checkpoint_wrapper_does_not_change_the_counts`.
