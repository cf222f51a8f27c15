# G16: `site log` showed an invalid input as accepted

**Found by.** A model, as tester of the clients.

**Symptom.** An input with a NaN and its correction were both listed as accepted.

**Cause.** The entry preceded the validation, and receipts were joined by base.

**Fix.** The entry follows the validation, and is joined by its submission id.

**Test.** `test_log_lists_each_input_that_left_with_its_own_verdict` in python/tests/test_repeated_submissions.py.
