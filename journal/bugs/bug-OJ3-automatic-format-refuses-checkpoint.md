# OJ3: `weights_format="auto"` changes the format in a restart, so the round's checkpoint is refused

- **Found by:** a model, as tester of OB5's fix. Before that fix, the update was accepted with a rounding error of 2%.
- **Promise:** docs/python.md: a restarted run may restore a checkpoint of the same round.
- **Symptom:** With the same script and link, `submit` raises `InvalidInputError`: the checkpoint was trained from other weights.
- **Cause:** `_select_weights_format` (python/moefed/torch/loop/session.py) chose again. The first process lacked every expert and took
  quantized weights. The second needed only its working set, and took f32.

**Fix.** A process's first round takes the format of the last one, if the step log has steps on the current version and the site has not
submitted on it.

**Cost.** A new state file, weights-format.json, which is written when the format changes.

**Test.** The case, and `test_restart_after_a_quantized_download_keeps_the_working_set` in python/tests/test_resumed_rounds.py.
