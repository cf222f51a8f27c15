# DP6: exhausted patients' metrics were pure noise

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** In a second campaign, patients without any budget gave random means, which replaced the best version.

**Cause.** The noise was divided by a count of at least 1, whatever the noisy count was.

**Fix.** In a later campaign, or once a patient can be exhausted, a mean needs a count of four deviations. The decision
is charged.

**Test.** `test_exhausted_patients_report_nothing` in python/tests/test_private_evaluation.py.

**Cost.** In those cases a site needs the weight of about 60 new patients to report one metric.
