# S8: a collective operation mixed the ranks' patients

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** 200 passes read another patient through an all-reduced mean, and the step was sent.

**Cause.** Only `SyncBatchNorm` was refused.

**Fix.** During the passes, every `c10d` operator raises before it communicates. The dispatcher is below all of torch.distributed's
interfaces, so the functional collectives are covered too. As with any exception, such a patient adds nothing, and the error is raised if
all passes fail.

**Test.** python/tests/test_private_isolation.py: `test_collective_operation_in_a_pass_is_refused`.
