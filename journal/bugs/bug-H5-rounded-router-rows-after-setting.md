# H5: a change of `gate_weighting` had rounded router rows merged

**Found by.** A model, as tester of request histories.

**Symptom.** The open round had `total`, and the settings already had `per_row`.

**Cause.** The encoder used the next round's policy.

**Fix.** That of F14: the encoder no longer depends on the policy.

**Test.** `test_quantized_submission_keeps_every_router_row_exact_across_a_policy_change` in
python/tests/test_repeated_submissions.py.
