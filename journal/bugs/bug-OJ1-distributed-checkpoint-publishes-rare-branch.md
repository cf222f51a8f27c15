# OJ1: a round that resumes through torch.distributed.checkpoint publishes a branch that one patient trained

- **Found by:** a model, as tester of OB1's fix. The code before that fix has it too.
- **Promise:** PRIV-15: a shared module is withheld until 64 records have reached it.
- **Symptom:** As in OB1, if the script resumes with `set_state_dict`. The only image is recovered with a cosine of 1.000000.
- **Cause:** `set_state_dict` and `get_state_dict` create the optimizer's state with a step at `lr=0`, before the weights are restored. That
  step was taken for the round's start, so the round did not count as resumed, and OB2's check was skipped too.

**Fix.** `UpdateTracker` and `StaleCopyDetector` ignore a step that torch's `_init_optim_state` calls. The learning rate would not identify
it, because a warm-up's first step has `lr=0` too.

**Cost.** Each step's hooks walk the call stack. The time was not measured. The check uses a private name, in python/moefed/torch/_compat.py.

**Remaining (OJ1b).** A round does not count as resumed if the script makes another step before it restores the checkpoint.

**Test.** The case, and `test_optimizer_initialization_of_a_distributed_checkpoint_is_no_step` in python/tests/test_resumed_rounds.py.
