# DP13: a NaN metric counted as the midpoint of its bounds

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** With 10% of NaN losses, a mean of 0.5 was reported as 1.45.

**Cause.** NaN became zero after centering, while the patient still counted.

**Fix.** Each metric has a count of its values and one of its NaNs. A metric with only NaNs is not reported.

**Test.** `test_mean_leaves_out_the_patients_whose_value_is_nan` in python/tests/test_private_evaluation.py.

**Second tester.** Two finds of another model remain open. A report has one `record_count`, that of its fullest metric,
so the cluster overweights a site's sparse metric; a count for each needs several reports under one charge. A clinic of
60 with four metrics cannot tell from its noisy counts that one is always NaN, and reports noise for it; a lower
threshold would withhold real metrics of small sites.
