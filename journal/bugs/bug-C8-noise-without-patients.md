# C8: a site without any budget left published pure noise

**Found by.** A model, as tester of small clinics.

**Symptom.** After the kit's epsilon was lowered below the spending, steps of no patient were accepted.

**Cause.** Only a campaign's first step checked the noisy count.

**Fix.** A changed budget or cohort discards the counts. The site counts again, and withholds steps until it finds
patients. The decision follows from noisy sums, and is charged.

**Test.** `test_site_neither_spends_nor_sends_after_epsilon_is_lowered_below_its_spending` in
python/tests/test_private_rates.py.

**Cost.** A withheld step costs its charge.

**Second tester.** Another model found that discarding the routing too left a site with one of its 20 or 40 experts.
Only the count of patients is discarded now (`test_site_keeps_its_experts_when_its_cohort_or_budget_changes`).
