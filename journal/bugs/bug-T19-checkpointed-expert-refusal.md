# T19: an expert that checkpoints itself was refused

- **Found by** a model, as tester.
- **Symptom.** The verification of the first step failed.
- **Cause.** The replay freezes an expert's parameters during its call, but did not during a recomputation within that call. The
  check of a fused layer ran several backward passes through a reentrant checkpoint.
- **Fix.** A recomputation freezes the parameters that its forward pass had frozen. Both checks adapt checkpoints in the same way.
- **Test.** `test_expert_that_checkpoints_itself_is_counted`.
