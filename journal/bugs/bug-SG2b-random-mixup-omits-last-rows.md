# SG2b: a random mixup omits the last two rows

**Found by.** A model, when case SG2 failed in four of five runs.

**Symptom.** As SG2, in batches of five rows.

**Cause.** In both verified batches, the last two rows are partners of no other row. Only a later sampled pass could show the
mixup.

**Fix.** Below seven rows, if that swap changes nothing, the same test is applied to the other adjacent pairs.

**Cost.** Up to three more replays in each verification of such a model.

**Test.** `test_random_mixup_that_omits_the_last_two_rows_is_refused`, and case SG2.
