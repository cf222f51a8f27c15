# S19b: outside experts lose training

**Found by.** A model, in the review of documented limits.

**Symptom.** The training of an expert outside the working set is discarded. The receipt lists it in `outside_tokens`.

**Cause.** It started from an older version.

**A stated rule.** Carrying the delta from the cached version was tried and undone. Where another site had trained on the same synthetic
batch meanwhile, the published expert moved 2.0 times the correction.

**Test.** `test_receipt_has_the_discarded_training_of_an_expert_outside_the_working_set`.
