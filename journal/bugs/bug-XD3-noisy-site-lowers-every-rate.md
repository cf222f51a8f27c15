# XD3: one noisy site lowers every other site's rate

**Found by.** A model, as tester, as a lead.

**Symptom.** Beside a noisy site with 6% of the weight, four equal sites are told to expect 25 times their own deviation instead of
half of it. They then use the rate of a site that trains alone, which is up to 2.5 times lower, for the same budget.

**Cause.** `estimate_merged_noise` assumes one rate for all sites, although the noisy one limits its own noise to 2.5 `noise_step`.

**Fix.** The estimate caps each deviation at 2.5 times the caller's. A caller of release 0.3.0, whose limit is 20, gets the earlier
estimate. The ledger's state does not change.

**Test.** python/tests/test_merged_noise.py.

**Cost.** Such rounds have more noise than before, within the documented bound. The accuracy figures were not measured again.
