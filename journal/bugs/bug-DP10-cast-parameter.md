# DP10: a router that casts itself never trained

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** Switch Transformers in half precision raised `ModelMismatchError` at every start.

**Cause.** The check for changed parameters compared bit patterns across dtypes.

**Fix.** Parameters are restored after each patient, with their dtype, and the check is gone.

**Test.** python/tests/test_private_isolation.py: `test_parameter_that_a_pass_casts_is_trained`.
