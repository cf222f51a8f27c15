# G25c: decay hides cancellation in router subset (open)

**Found by.** A model, as tester.

**Symptom.** G25c, PRIV-19: with weight decay, a subset of the router rows of NumPy's `submit` reveals one patient's features.

**Cause, by reading.** `center_rows` in `router_rows.rs` removes only the sum of all sent rows, and the decay hides a subset's cancellation
from `project_rows`. The features are recovered with cosine 0.998.

**Fix.** There was no time to try one.

**Test.** Case G25c of tests/known_bugs, expected to fail.
