# XB14: a restart shows whether the private passes had ended

- **Found by:** A model, as tester.
- **Promise:** PRIV-03 and PRIV-12: the guarantee covers the time of each upload, which is fixed.
- **Symptom:** Two sites differ in one patient, whose passes take 6 s of a 15-minute round. Both scripts are restarted 4 s into the step.
  `moefed receipts` shows a submission of the site without that patient within seconds, and none of the other.
- **Cause:** The release time is not stored. `resume_submissions` in python/moefed/torch/loop/session.py sends the witness, the step and the
  reports at once.
- **Script:** tests/known_bugs/privacy/restart_reveals_end_of_passes.py.
- **Why it is open:** No change was tried. Waiting for a stored release time is not enough: a site without a spool syncs and witnesses at
  once, and one with a spool would not. The restarted loop would have to imitate a whole round without witnessing its last charge.
