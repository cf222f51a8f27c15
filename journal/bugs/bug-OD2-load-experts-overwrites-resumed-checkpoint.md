# OD2: `load_experts` overwrites a resumed checkpoint

- **Found by:** a model, as tester, in the code. A model reproduced it.
- **Promise:** PY-11 and PY-13: a checkpoint of the same round may be restored, and its tokens count.
- **Symptom:** A restarted script with a `working_set` restores its checkpoint and then calls `load_experts()`. The added experts lose their
  training, and the others are sent without the checkpoint's tokens.
- **Cause:** `extend_working_set` (python/moefed/torch/loop/session.py) writes every added expert, even if the round's load has written the
  same version. The step log then no longer finds the weights.

**Fix.** If the step log has the model's weights, only the experts that were outdated at the round's load are written.

**Remaining.** If such an expert exists, because the restarted script adds more experts than the first run, the checkpoint's tokens do not
count. The step log is found only if the first optimizer had all trainable parameters.

**Test.** `test_load_experts_keeps_a_resumed_checkpoint` and `test_load_experts_replaces_the_outdated_experts_of_a_resumed_checkpoint` in
python/tests/test_resumed_rounds.py.
