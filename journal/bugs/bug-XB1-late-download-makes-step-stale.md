# XB1: a download that ends after the deadline makes a private step stale

- **Found by:** A model, as tester.
- **Promise:** PRIV-12; docs/private-training.md: a late pass is deferred, and one that no round would accept is withheld and not charged.
- **Symptom:** The link stalls during the download of the working set, until after the round's deadline. The step is ready with half of the
  next round left, which would defer it. `submit` waits into the round after that, so the step is charged and refused as `stale_base`.
- **Cause:** `PrivateRound.__init__` in python/moefed/torch/loop/private/round.py replaces a window of 0 by a whole period from now, which
  is not aligned with any deadline. `OverrunTracker` starts only at that release time, so it predicts no refusal.
- **Script:** tests/known_bugs/privacy/late_download_makes_step_stale.py.
- **Fix:** After its deadline, a round takes its window from the open round. If that round would refuse the base, no pass runs and
  nothing is charged.
- **Test:** Case XB1, and `test_step_whose_base_became_stale_during_its_download_is_not_charged`.
- **Cost:** One more query in such a round.
