# YB6: an evaluation after submit reveals the time to list its patients

- **Found by:** A model, as tester.
- **Promise:** PRIV-03 and PRIV-12: the time of each upload is fixed. docs/private-training.md allows lazy mappings.
- **Symptom:** A lazy cohort reads the records to list the eligible patients, and one patient takes 3 s. `moefed metrics` shows the report
  4.2 s after the deadline with that patient, and 1.1 s without. If the evaluation precedes `submit`, both times are equal.
- **Cause:** After a release, `_plan_upload` in python/moefed/torch/loop/private/round.py starts its window at the current time, which
  follows `assign_ranks` and any loading by the script. By the code, the fix of XB4 also sends a witness request at that time.
- **Script:** tests/known_bugs/privacy/evaluation_after_submit_reveals_listing_time.py.
- **Fix:** After a release, `evaluate_version` starts the window and sends the witness request before it lists the patients.
- **Test:** Case YB6.
- **Cost and limit:** The listing now counts against the window of a third of a round. Loading before the call is YB6b.
