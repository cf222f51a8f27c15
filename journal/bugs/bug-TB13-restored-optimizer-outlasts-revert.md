# TB13: an optimizer that each round creates and restores keeps its state through a revert

- **Found by:** A model, as tester.
- **Promise:** PY-07: after a revert, the loop continues with new optimizer state.
- **Symptom:** A script creates Adam inside each round and loads the previous round's `state_dict`. After a revert, its delta follows the
  discarded round's gradients, and has a cosine of -0.96 with the expected one.
- **Cause:** `LocalState._reset_optimizers` (python/moefed/torch/model/local_state.py) sets `_resets_new_optimizers` only if the process has
  never stepped.
- **Script:** tests/known_bugs/training/restored_optimizer_outlasts_revert.py.

**Fix.** In the first round that trains after a reset, each new optimizer of `torch.optim` loses its state before its first step.
Other classes are left alone, because their constructors may store master weights there.

**Test.** The script.

**Cost.** In that round, a second optimizer that loads the state of the first loses it too.
