# T37: reservation crashes ddp

**Found by.** A model, as tester.

**Symptom.** The operator's reservation crashes a running DDP site, whose loop is promised to work unchanged.

**Cause.** The reservation left the other experts without gradients, for which DDP waits.

**Fix.** Under DDP without `find_unused_parameters`, their parameters get zero gradients. For adapters on those experts, see
[T37b](bug-T37b-reservation-crashes-ddp-with-adapters.md).

**Test.** `test_bypassed_experts_have_zero_gradients_under_ddp`.
