# T33: bfloat16 cast false stale copy

**Found by.** A model, as tester.

**Symptom.** A cast to bfloat16 inside the round, as by Lightning's `precision="bf16-true"`, is refused as an outdated copy.

**Cause, by reading.** python/moefed/torch/model/stale_copy.py:259-272 (`_find_idle_reversal`) lacks the exemption of
`_select_written_slices`.

**Fix.** The idle experts are compared with the loaded values as rounded to their present dtype.

**Test.** `test_cast_that_rounds_idle_experts_to_an_earlier_version_is_sent` in python/tests/test_outdated_copies.py, and case T33 of tests/known_bugs.
