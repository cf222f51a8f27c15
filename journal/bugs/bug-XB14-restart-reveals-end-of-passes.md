# XB14: a restart shows whether the private passes had ended

- **Found by:** A model, as tester.
- **Promise:** PRIV-03 and PRIV-12: the guarantee covers the time of each upload, which is fixed.
- **Symptom:** Two sites differ in one patient, whose passes take 6 s of a 15-minute round. Both scripts are restarted 4 s into the step.
  `moefed receipts` shows a submission of the site without that patient within seconds, and none of the other.
- **Cause:** The release time is not stored. `resume_submissions` in python/moefed/torch/loop/session.py sends the witness, the step and the
  reports at once.
- **Script:** tests/known_bugs/privacy/restart_reveals_end_of_passes.py.
- **Fix:** Before a round's first pass, the site writes `held-charges`: the last witnessed charge, and the round's window. After a restart
  it repeats the round, whether or not the passes had ended. It offers the cluster that earlier charge, `train_patients` takes the spooled
  step if there is one, and `submit` waits for the original release time. The file is removed durably before a later charge is offered.
- **Test:** Case XB14, and `test_restart_does_not_show_which_passes_had_ended` with the three tests after it in
  python/tests/test_private_release.py. `test_restart_sends_the_report_that_was_charged` now expects the report at the end of the round.
- **Cost and limit:** Two small durable writes and one removal in each round. The repeated round counts towards `round_count`, and its
  receipt is not in `resumed_receipts`. A round that cannot be repeated is XB14b.
