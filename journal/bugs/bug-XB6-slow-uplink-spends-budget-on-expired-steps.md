# XB6: an upload that exceeds its window is delayed until it expires

- **Found by:** A model, as tester.
- **Promise:** PRIV-12; docs/private-training.md: a late pass is deferred, and one that no round would accept is withheld and not charged.
- **Symptom:** The gate and one expert take 1.2 rounds to upload, and the passes under a tenth of a round. Four of four steps were charged
  and refused as `expired`; sent at once, they would have been deferred. A site whose upload takes half a round loses its first step
  likewise if it starts with 44% of a round left.
- **Cause:** `_plan_upload` in python/moefed/torch/loop/private/round.py reserves at most `(window + link) / 2`. If the link time exceeds
  the window, the release time precedes the passes, and the reserve is shorter than the upload. The step waits for that time in the next
  round, and ends after its deadline. `predicts_refusal` in release.py ignores the upload's duration.
- **Script:** tests/known_bugs/privacy/slow_uplink_spends_budget_on_expired_steps.py.
- **Fix:** An upload that exceeds its window is planned for the first deadline that it can meet, and `predicts_refusal` includes its
  duration. If no accepting round is late enough and the last upload has expired, the step is withheld before any pass. The site then
  measures its uplink in each round.
- **Test:** Case XB6, and `test_step_after_an_expiry_is_charged_only_if_its_upload_can_finish`.
- **Limit:** The first expiry is charged. The estimate alone would also stop sites whose rounds stay open for lack of other submissions.
- **Limit:** The case still fails intermittently on an overloaded host. In one traced run, an upload with a planned margin of 0.5 s
  expired without an overrun. In another, the window had shrunk to 0.85 s, and the step was charged although its upload could not end in
  time: a step is withheld only after an expired one. No fix was tried.
