# PB9: a resumed round is refused if the model held its checkpoint when the Site was opened

- **Found by:** a model, as tester.
- **Promise:** PY-05: initial weights do not matter. PY-12 refuses only copies from before the round's version.
- **Symptom:** A restarted script builds its model from the round's own checkpoint, or a retry loop reuses its model, and resumes that
  checkpoint in the same round. `submit` raises `InvalidInputError`: the weights have moved back to values from before the version.
- **Cause:** By the code, `StaleCopyDetector` (python/moefed/torch/model/stale_copy.py) takes the weights that the first load replaces for
  outdated, even if the step log has them as a step on the same version.
- **Script:** tests/known_bugs/training/checkpoint_loaded_before_site_is_refused.py.

**Fix.** If the step log has the replaced weights for the loaded version, the detector compares writes with the initial weights of the run
that trained them, until the next version. Exempting them without that replacement would accept a retry of a run whose optimizer had
written its outdated initial weights.

**Cost.** weight-samples-1.npz has one more sample, which earlier releases ignore. The step log is found only if the run's first optimizer had
all trainable parameters; otherwise the refusal stays. It also stayed in a trial with FSDP2, in which the step log lacked the last step.

**Test.** The script, and `test_retry_with_the_same_model_is_refused_only_for_an_outdated_copy` in python/tests/test_resumed_rounds.py.
The remaining refusals are PB9b, an expected failure of `test_retry_with_the_same_model_is_accepted_with_any_optimized_parameters` in that
file and of `test_retry_with_the_same_distributed_model_is_accepted` in python/tests/test_distributed.py.
