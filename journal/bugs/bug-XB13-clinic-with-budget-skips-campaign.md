# XB13: a small clinic skips a campaign although every patient has budget

- **Found by:** A model, as tester.
- **Promise:** PRIV-05 and PRIV-13: patients are used until their budget ends, and a new `campaign` number or study starts a campaign.
- **Symptom:** A clinic of 20 patients takes one step, which costs 3.6% of each budget. In each of the next four campaigns it is charged a
  first step, and skips all 40 with `Too few patients have any budget left`. In its first campaign it takes every step. Clinics of 60
  patients also skipped campaigns with a `budget_share` of 0.2.
- **Cause:** `_compute_step` in python/moefed/torch/loop/private/round.py applies `has_patients` to every campaign but the first. That needs
  a noisy count of about 39, even if the public `min_cost` of the charge shows that no patient is exhausted.
- **Script:** tests/known_bugs/privacy/clinic_with_budget_skips_campaign.py.
- **Fix:** The noisy test is omitted if the public lowest cost shows that every patient has a fifth of the budget left.
- **Test:** Case XB13.
- **Limit:** Below that share, as from the fourth default campaign, a small clinic's step is mostly noise, and the test still applies.
