# ZB4: a clinic withheld a metric that most of its patients have

**Found by.** A model, as tester.

**Symptom.** A clinic of 150 patients withheld metrics that 90 of them have, although it was charged for them.

**Cause.** Detecting a sparse metric among m needed only about 30 missing values, but reporting it needed 54 * sqrt(m) present ones.

**Fix.** A patient without a missing value marks that with the norm that the values leave. Those marks, and the excess of another
metric's marks, are lower bounds of a metric's count. The counts are encoded as signs, which lowers their noise by a factor of
2 * sqrt(m) / (1 + sqrt(m)). In simulation the clinic reports all such metrics, and a third before. The charge is the same.

**Test.** `test_clinic_reports_the_metrics_that_most_of_its_patients_have` in python/tests/test_private_evaluation.py, and case ZB4.

The excess is a maximum over the other metrics, so exhausted patients' noise was reported in 1.1% of evaluations with 64 metrics. Its threshold
now grows with their number, unless the patients are known to have budgets (`test_noise_of_exhausted_patients_is_rarely_reported_among_many_metrics`).

**Cost.** A single sparse metric whose values are at its bounds needs 60 patients instead of 54.

**Limit.** If every patient lacks different metrics, only the count is evidence, and it needs 30 * (1 + sqrt(m)) patients. If each of 16
metrics is missing at random for 40% of 150 patients, about half are still withheld. Their counts are below three deviations of the noise.
