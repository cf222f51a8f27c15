# V9: a backup with a mistyped `best_metric` lacked the best version

- **Found by** a model, as tester of suspected losses.
- **Symptom.** After the restore and the correction, there was no best version.
- **Cause.** A backup had only the result of the current search.
- **Fix.** From feature level 4 on, it has the result and the weights of each earlier search, in `other_best_versions`.
- **Test.** `backup_with_a_mistyped_best_metric_has_the_best_version` in crates/ledger/tests/ledger/evaluations.rs.
- **Cost.** A backup has one more version for each earlier search with another result.
