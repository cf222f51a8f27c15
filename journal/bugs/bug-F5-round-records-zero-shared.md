# F5: `round_records` zeroed all shared tensors

**Found by.** A model, as tester of the site client.

**Symptom.** A round of 5,000 records sent no shared tensor, and the receipt did not say so.

**Cause.** The floors tested whether `round_records` was present, not its value.

**Fix.** They test the value, with one position for each record as a lower bound. Receipts have `withheld_tensors`.

**Test.** `test_shared_tensors_follow_the_records_of_the_round` in python/tests/test_repeated_submissions.py.
