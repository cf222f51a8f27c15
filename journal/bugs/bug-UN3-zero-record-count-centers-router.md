# UN3: a record count of 0 centers the router's rows

**Found by.** A model, as tester.

**Symptom.** With NumPy, `records` has 0 for the unused experts, as from `bincount`. The sent rows of the router lose their mean.
If those entries are omitted, the rows are sent unchanged.

**Cause.** `list_sparse_experts` in crates/client/src/privacy/floors.rs treats every count below the floor as a withheld expert's.

**Fix.** `_build_input` in python/moefed/site.py omits a count of 0 for an expert without tokens. PyTorch's counts are unchanged,
because there an expert can have tokens and no countable record. UN3b remains.

**Test.** python/tests/test_unused_expert_records.py.

**Cost.** `withheld_experts` no longer lists those experts.
