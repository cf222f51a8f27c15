# UK1: a feature tokenizer publishes the row of one patient who is in every step

**Found by.** A model, while fixing UB7, in the client's counts and without a cluster.

**Symptom.** One patient has a feature and is in every step, as in full-batch training. That feature's row counts as common.

**Cause.** A bare matrix was sent whole if each row had a gradient in each step.

**Fix.** The counts of `TokenizerObserver` override that rule, as those of a linear layer's columns would. UK1b remains.

**Test.** `test_feature_of_one_patient_in_every_step_is_rare` in python/tests/test_word_counts.py.

**Cost.** A sparse feature needs 64 records in the round.
