# PB5: on a slow uplink, a restart defers the step

- **Found by:** A model, as tester.
- **Symptom:** The upload takes half of the round. A site that is killed during its passes, and restarts with half of the round left, is
  deferred.
- **Cause:** The fix of XB14 compared the time with the deadline, and kept a release time that had passed.
- **Fix:** As for PB2, with the release time of the largest upload, which no patient affects. A round that can never be repeated writes no
  `held-charges`, and an upload that is about to expire starts before the momentum is written: those writes had reduced the margin of case
  XB6.
- **Test:** Case PB5.
- **Cost:** Such a restart shows whether the passes had ended (XB14b).
