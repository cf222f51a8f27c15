# S19b: outside experts lose training

**Found by.** A model, in the review of documented limits.

**Symptom.** The training of an expert outside the working set is discarded. The receipt lists it in `outside_tokens`.

**Cause.** It started from an older version.

**Open.** Carrying the delta from the cached version was tried and undone. Where another site had trained on the same synthetic
batch meanwhile, the published expert moved 2.0 times the correction.

**Test.** `test_training_of_an_expert_outside_the_working_set_is_carried`, expected to fail.
