# P6x: a clinic reported a metric that no patient has

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** A clinic of 60 reported noise for one of four metrics, which was NaN for every patient.

**Cause.** Missing values were counted with a fifth of the charge, so four deviations were 107 patients.

**Fix.** A missing value is also marked in the sum of the values, with all of the norm that the patient's other values leave. By
calculation, the clinic's 60 patients are then 8 deviations instead of 2.2, at the same charge and the same noise in the means.

**Test.** `test_clinic_withholds_the_metric_that_none_of_its_patients_has` in python/tests/test_private_evaluation.py.

**Limit.** A count with the whole default charge has a deviation of 6, so four deviations need 24 patients. With m metrics they need up to
24 * sqrt(m).

**Second fix.** Noise alone still reported the metric at 5 of 100,000 sites, so the case failed in 2 of 10,000 runs: the count passed four
deviations, or the marks fell below them. With the counts of [ZB4](bug-ZB4-clinic-withholds-common-metric.md), both errors need at least
4.4 deviations, which is about 1 of 100,000 sites. A lower threshold for the marks would withhold small sites' complete metrics instead.
The test is `test_noise_of_over_four_deviations_does_not_report_a_metric_without_values`.
