# OM10: a closed round's checkpoint is accepted if that round first trained only the router (open)

- **Found by:** a model, as tester of OB2's fix. The code before that fix has it too.
- **Promise:** PY-12: a write that moves back to an earlier version raises `InvalidInputError`.
- **Symptom:** As in OB2, with two first steps in which the other parameters are frozen. Version 2 keeps 0.70 of the other sites' update.
- **Cause:** By the code, `StepBases.record_step` (python/moefed/torch/loop/step_bases.py) receives only the first phase's sampler.
- **Open:** No fix was tried, because no time remained to test one.
- **Script:** tests/known_bugs/training/second_phase_checkpoint_undoes_other_sites.py.
