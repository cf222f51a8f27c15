# A second revert releases the best version

**Found by.** A model, as tester, by reading. It was reproduced on the ledger, not on a running cluster.

**Symptom.** OPS-27: after two reverts, the version that was the best before both is released, so they cannot be undone.

**Cause.** Each revert replaced the search's `reverted_best`, also with a worse version.

**Fix.** From feature level 4 on, a search also retains the best of the replaced values. That costs at most one more version for each search.

**Test.** `best_version_outlasts_a_series_of_reverts` in crates/ledger/tests/ledger/evaluations.rs.
