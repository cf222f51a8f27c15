# G25c: decay hides cancellation in router subset

**Found by.** A model, as tester.

**Symptom.** G25c, PRIV-19: with weight decay, a subset of the router rows of NumPy's `submit` reveals one patient's features.

**Cause.** `center_rows` in `router_rows.rs` removes only the sum of all sent rows, and the decay hides a subset's cancellation
from `project_rows`. The features are recovered with cosine 0.998.

**Fix.** For a router with a withheld or carried expert, the client reads the base version's rows from its cache or the cluster,
and removes the multiple of them that hides the rows' cancellation, as the PyTorch client does. The estimate is stored in
`router-decay/`, so a repetition has the same id and noise after the base is released.

**Costs and limits.** Such a router loses that round's weight decay. If the cache lacks the base, the submission first downloads
its routers. No decay is removed if the base is neither cached nor retained. A decayed input that is repeated after 96 later
bases, or after the upgrade, is a `duplicate`.

**Test.** `test_decay_hides_no_cancellation_in_a_subset_of_a_numpy_submissions_router_rows`, and case G25c of tests/known_bugs.
