# YB6b: an evaluation after submit reveals the script's time to load its patients

- **Found by:** A model, as tester, as a part of YB6.
- **Symptom:** A `differential` script loads its held-out patients between `submit` and `evaluate_patients`. The report is later by that time.
- **Cause:** The window of an evaluation after a release starts with the call.
- **Fix:** The window starts when `submit` returns, and the evaluation relies on the upload's witness request instead of sending its own.
  An overrun waits for the next third of a round, so a script that is slow to call it does not miss a whole round.
- **Test:** Case YB6b, and `test_script_time_before_an_evaluation_after_submit_moves_no_request` in python/tests/test_private_release.py.
  The rounds of cases YB6 and YB6b now take 24 s: with 15 s, their slow patient overran the window, which passed without equal times.
- **Cost and limit:** The script's time counts against the window. `Site.evaluate_patients` queries the round, so the time of that call
  shows, like that of `load_latest` or of opening the `Site`.
