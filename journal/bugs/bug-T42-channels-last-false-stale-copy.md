# T42: channels last false stale copy

**Found by.** A model, as tester.

**Symptom.** A site that joins after version 0 is refused if it converts its model to channels-last inside the round.

**Cause, by reading.** python/moefed/torch/model/weight_sampler.py:74 samples in memory order, and `_check_start` sees a write.

**Fix.** Samples follow the logical order. Cost: one gather for each parameter that is not contiguous. The samples that release 0.3.0 stored
of such parameters no longer match; those of the others do.

**Test.** `test_change_of_the_memory_format_is_no_write` in python/tests/test_outdated_copies.py, and case T42 of tests/known_bugs.
