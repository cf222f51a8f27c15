# PB9: a resumed round is refused if the model held its checkpoint when the Site was opened

- **Found by:** a model, as tester.
- **Promise:** PY-05: initial weights do not matter. PY-12 refuses only copies from before the round's version.
- **Symptom:** A restarted script builds its model from the round's own checkpoint, or a retry loop reuses its model, and resumes that
  checkpoint in the same round. `submit` raises `InvalidInputError`: the weights have moved back to values from before the version.
- **Cause:** By the code, `StaleCopyDetector` (python/moefed/torch/model/stale_copy.py) takes the weights that the first load replaces for
  outdated, even if the step log has them as a step on the same version.
- **Script:** tests/known_bugs/training/checkpoint_loaded_before_site_is_refused.py.

**Open.** No fix was tried, for lack of time. A candidate exempts the replaced weights if the step log has them for the loaded version.
