# DP4: a growing cohort amplified old noise

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** After 100 patients became 2,500, versions had 24 times `noise_step`.

**Cause.** The momentum held gradients, and the latest rate multiplied all of them.

**Fix.** The momentum holds steps, each at its own round's rate.

**Test.** `test_published_noise_stays_within_its_multiple_of_noise_step[growing]` in python/tests/test_private_rates.py.
