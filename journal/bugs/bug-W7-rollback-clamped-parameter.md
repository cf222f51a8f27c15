# W7: a clamped parameter was taken for a rollback

- **Found by** a model, as tester of the floors' change.
- **Symptom.** The counts were erased in every step.
- **Cause.** Only the first optimizer's parameters were sampled.
- **Fix.** The other trainable parameters are sampled too.
- **Test.** `test_clamped_parameter_with_its_own_optimizer_is_no_rollback`.
