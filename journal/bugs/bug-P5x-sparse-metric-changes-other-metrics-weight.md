# P5x: a sparse metric had the weight of all patients

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** With a recall for 300 of one site's 3,000 patients, the cluster's mean was 0.61 instead of 0.83.

**Cause.** An evaluation sent one report, which has one `record_count`.

**Fix.** One charge pays for several reports. A metric that measurably many patients lack has its own. No format changes.

**Test.** `test_sparse_metric_is_reported_once_with_its_own_count` in python/tests/test_private_evaluation.py.
