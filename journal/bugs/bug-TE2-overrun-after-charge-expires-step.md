# TE2: an overrun after the charge makes a slow upload expire

- **Found by:** A model, in failures of case XB6 on a loaded machine.
- **Symptom:** An upload needs more than a round, and its release time passes while the step is spooled and charged. It waits for a whole
  period, and expires. The writes that fixed XB14 and YB7 made that more likely.
- **Cause:** The refusal is predicted only before the charge, and every overrun waited for the next period.
- **Fix:** A charged step that was planned for the last later deadline that would accept it starts at once.
- **Test:** `test_charged_step_that_would_expire_in_a_later_period_starts_at_once` in python/tests/test_private_release.py.
- **Cost:** The length of that overrun shows, and not only its occurrence. Overruns are outside the privacy guarantee, and are logged.
