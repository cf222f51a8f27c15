# DP11: a second evaluation returned the first one's means

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** Test patients with a true 0.9 got the validation patients' 0.10.

**Cause.** A repetition was recognized by the metrics' names alone.

**Fix.** The state directory keeps a keyed hash of the patients and bounds. If it differs, the call warns and returns
`None`. It sends no second report, whose presence would depend on single patients. Another callback with the same
patients, names and bounds is still taken for a repetition.

**Test.** `test_other_patients_or_bounds_do_not_get_an_earlier_result` in python/tests/test_private_evaluation.py.
