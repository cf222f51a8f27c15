# DP5: a shrinking cohort kept its old rate

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** After 2,500 patients became 100, a version had 28 times `noise_step`.

**Cause.** The cluster's estimate of the merged noise includes the site's own last step, and a site allowed itself 20
times that noise.

**Fix.** The limit of S12. A step whose count no longer finds any patient is withheld.

**Test.** `test_published_noise_stays_within_its_multiple_of_noise_step[shrinking]` in
python/tests/test_private_rates.py.
