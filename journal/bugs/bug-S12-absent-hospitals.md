# S12: a clinic's noise was published undiluted

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** When the hospitals missed a round, a version had 34 times `noise_step`.

**Cause.** A site's own noise could be 20 times `noise_step`, on the assumption that others outweigh it.

**Fix.** It is at most 2.5 times, or 5.3 with momentum, which bounds every weighted mean. The script measures 4.8.

**Test.** `test_published_noise_stays_within_its_multiple_of_noise_step[absent]` in python/tests/test_private_rates.py.

**Cost.** A site that is much smaller than its expert's other sites together has a lower rate than before.
