# E5: another cluster's log copy hides a revocation

- **Found by:** A model, as tester of the fixes to restores. The release had no such bug.
- **Symptom:** A revoked site submitted after a restore.
- **Cause:** A second init by 0.3.0 reuses incarnation 0, and the copy was continued unchecked.
- **Fix:** A copy whose last action differs from the cluster's is replaced.
- **Test:** `operator_history::log_copy_of_another_cluster_with_the_same_first_version_is_replaced`.
