# RB4: a round that resumes its final checkpoint has no tokens

**Found by.** A model, as tester of the clients.

**Symptom.** After a crash between the `Trainer`'s last checkpoint and `submit`, `resume_from_checkpoint` takes no step. `submit`
raises "no expert has tokens", and advises to check for frozen experts. By default, that checkpoint is the only one of a run
of under 500 steps.

**Promise.** PY-09, and the changelog's "a round resumed from a checkpoint keeps its token counts".

**Cause.** `RollbackDetector.observe_weights` in python/moefed/torch/observe/rollbacks.py creates its sampler at an optimizer's first
step, so `_synchronize_step_log` never runs.

**Fix.** If the counts are read before any pass, the trainable parameters are sampled and looked up in the step log.

**Costs and limits.** The earlier optimizer must have had all trainable parameters. As in QB6, no records are restored, so the
floors withhold that round.

**Test.** `test_checkpoint_of_the_same_round_has_its_tokens_after_a_restart`, and case RB4 of tests/known_bugs.
