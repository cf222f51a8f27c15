# PB2: after a restart, a charged step waits for the loading of the patients

- **Found by:** A model, as tester.
- **Symptom:** A script loads its patients for 60% of the round, and restarts after the charge. Its step is deferred, and its time shows
  the loading time, without a warning.
- **Cause:** The fix of XB14 repeated a round whether or not the script had time for that, and exempted a held result from the handling of
  overruns.
- **Fix:** A round is repeated only if its elapsed time fits again before the release time. A held result that is still late warns and
  waits for a later period, unless no later round would accept it.
- **Test:** Case PB2, and `test_overrun_after_a_restart_hides_which_passes_had_ended`.
- **Cost:** XB14b begins at half of the time to the upload, and no longer at three quarters of the round.
