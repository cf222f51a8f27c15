# DP3: a clinic declared one token for each patient

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** A clinic of 150 declared about 160 of its 268,800 tokens.

**Cause.** The fullest single bucket of the lengths had to exceed 4.5 deviations, and the fading average raised the
deviation from 10 to 24.

**Fix.** The average does not fade, every run of adjacent buckets is tested as a whole, and the lengths get a tenth of
each step until they are precise. The script's clinic declares 204,000 to 231,000.

**Test.** `test_clinic_with_unequal_records_declares_about_its_tokens` in python/tests/test_private_selection.py.
