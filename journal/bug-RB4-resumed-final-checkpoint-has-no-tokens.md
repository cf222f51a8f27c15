# RB4: a round that resumes its final checkpoint has no tokens (open)

**Found by.** A model, as tester of the clients.

**Symptom.** After a crash between the `Trainer`'s last checkpoint and `submit`, `resume_from_checkpoint` takes no step. `submit`
raises "no expert has tokens", and advises to check for frozen experts. By default, that checkpoint is the only one of a run
of under 500 steps.

**Promise.** PY-09, and the changelog's "a round resumed from a checkpoint keeps its token counts".

**Cause, by reading.** `RollbackDetector.observe_weights` in python/moefed/torch/observe/rollbacks.py creates its sampler at an optimizer's first
step, so `_synchronize_step_log` never runs.

**Script.** tests/known_bugs/training/resumed_final_checkpoint_has_no_tokens.py.

Open: not yet attempted.
