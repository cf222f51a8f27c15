# XB14b: a late restart shows whether the private passes had ended

- **Found by:** A model, while fixing XB14.
- **Symptom:** A site is killed in a round, and restarts after half of the time to its upload, or in the round's last quarter.
  It sends a step for that round only if its passes
  had ended before the kill. The same holds for an evaluation after `submit`, or of the study's last version.
- **Cause:** The site whose passes were interrupted may have no time to repeat them.
- **Fix:** A round's charges and noisy state become durable at its release time, so a kill before it leaves no trace. See
  [private-round.md](../private-round.md), which also replaces the fixes of XB14, PB2 and PB5.
- **Test:** `test_late_restart_does_not_show_which_passes_had_ended` in python/tests/test_private_release.py.
