# DP12: a mean was weighted by the remaining budgets

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** 2,000 returning and 2,000 new patients gave 0.727 of 2,740 records, for 0.5 of 4,000.

**Cause.** A patient's vector has the square root of the patient's cost as its norm.

**Fix.** A noisy histogram finds the lowest cost that many patients have, and every patient's vector is limited to it.
The script gets 0.5006 of 3,990. A group too small for the histogram still has its lower weight.

**Test.** `test_returning_and_new_patients_have_the_same_weight` in python/tests/test_private_evaluation.py.

**Cost.** The histogram takes 15% of an evaluation's charge, and a mixed cohort's mean has more noise.
