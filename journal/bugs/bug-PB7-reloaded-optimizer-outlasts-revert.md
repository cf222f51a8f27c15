# PB7: an optimizer that reloads its state in each round keeps it through a revert

- **Found by:** a model, as tester.
- **Promise:** PY-07: after a revert, the loop continues with new optimizer state.
- **Symptom:** A script creates Adam once, and loads its saved state inside each round. After a revert, its delta has a cosine of -0.96 with
  the expected one.
- **Cause:** `LocalState.observe_step` (python/moefed/torch/model/local_state.py) resets at a first step only an optimizer that it has not
  seen. A known one is reset at the load, before the script restores it.
- **Script:** tests/known_bugs/training/reloaded_optimizer_outlasts_revert.py.

**Fix.** After a revert or a skipped round, every `torch.optim` optimizer is reset again before its first step. Other classes are not,
as in TB13.

**Test.** The script.
