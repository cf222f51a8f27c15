# QB7: slow first batch disables validation

**Found by.** A model, as tester of the clients.

**Symptom.** With a loader that took 4 s to start, Lightning validated in no round.

**Cause.** The estimate after the first step included the loader's start, and the decision was never revised.

**Fix.** The estimate omits the first batch once there is a second, and each step decides again.

**Test.** `test_lightning_keeps_explicit_epochs_and_validates_after_a_slow_first_batch`, and case QB7.
