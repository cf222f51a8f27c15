# T22b: l1 penalty dilutes head

**Found by.** A model, as tester.

**Symptom.** T22b: a site with an L1 penalty on all parameters dilutes a head that it never calls.

**Cause.** The fit of a penalty had no term for the parameter's sign.

**Fix.** It has one. Other penalties, such as a group lasso on rows, and sharded parameters are still not recognized.

**Test.** `test_head_with_only_an_l1_penalty_is_sent_as_zeros`.
