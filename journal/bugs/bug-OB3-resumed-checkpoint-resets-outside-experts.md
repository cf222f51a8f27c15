# OB3: a resumed checkpoint reverts the experts that were outside its working set

- **Found by:** a model, as tester.
- **Promise:** PY-10: the training of an expert outside the working set is discarded.
- **Symptom:** On a slow downlink, a restarted site downloads three more experts and restores its checkpoint of the same round. These keep
  0.21, 0.16 and 0.07 of the other site's update.
- **Cause:** `_load_next_version` (python/moefed/torch/loop/session.py) chooses the working set again, and the step log knows only the
  version.

**Fix.** If the step log has steps on the version, a process's first round downloads no further expert by itself. If the loaded weights
differ anyway, as after `load_latest` or with another `working_set`, OB2's fix refuses the checkpoint.

**Cost.** A restart within a round does not enlarge the working set.

**Test.** The case, and `test_checkpoint_of_a_smaller_working_set_keeps_that_set_or_is_refused` in python/tests/test_resumed_rounds.py.
