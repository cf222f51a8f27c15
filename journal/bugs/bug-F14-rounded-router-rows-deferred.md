# F14: a deferred submission had rounded router rows merged

**Found by.** A model, as tester of the site client.

**Symptom.** It was deferred into the first round with `gate_weighting = total`.

**Cause.** The encoder rounded the rows of unsent experts by the policy of the last sync.

**Fix.** Every router row stays exact. Cost: more bytes for nonzero rows of unsent experts, which the floors zero
anyway.

**Test.** `test_quantized_submission_keeps_every_router_row_exact_across_a_policy_change` in
python/tests/test_repeated_submissions.py.
