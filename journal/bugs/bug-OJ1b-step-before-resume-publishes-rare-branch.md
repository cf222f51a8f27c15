# OJ1b: a warm-up step before a resume publishes a branch that one patient trained (open)

- **Found by:** a model, by reading OJ1's fix. The code before OB1's fix has it too.
- **Promise:** PRIV-15: a shared module is withheld until 64 records have reached it.
- **Symptom:** As in OB1, if the restarted script takes a step before it restores the checkpoint. The only image is recovered with a cosine
  of 1.000000.
- **Cause:** `StepBases.observe_start` and `StaleCopyDetector.has_replaced_weights` examine only the weights at the round's first step or
  gradient, so the round does not count as resumed.
- **Open:** No fix was tried, because no time remained to test one.
- **Script:** tests/known_bugs/training/step_before_resume_publishes_rare_branch.py.
