# TC10: a restore changes the best version of a finished study

- **Found by:** A model, as tester.
- **Promise:** OPS-01, OPS-27: a backup keeps the best version.
- **Symptom:** Seven sites report version 0, and one of them, which never trains, reports the later versions. The best is version 4, with
  loss 1. After the restore of the final backup it is version 0, with loss 5. Version 4 is still retained.
- **Cause:** `is_site_participating` in crates/ledger/src/best_version.rs needs a recent commit or a report of an open version. A restore
  makes all reports final, so `has_remaining_quorum` finds no reporter, and `promote_sparse_best` keeps the earlier version.
- **Script:** tests/known_bugs/operations/restore_changes_best_of_evaluating_site.py.
- **Fix:** From feature level 4 on, the import of the metrics records the reporters of the last four versions in `restored_reporters`.
  They participate for as many publications as they would have without the restore. The backup's format is unchanged.
- **Test:** The script, and `site_that_only_evaluates_participates_equally_long_after_restores` in crates/ledger/tests/ledger/evaluations.rs.
- **Cost:** One version number per site in the state of a restored cluster.
- **Not checked:** The tester's random test, in which 6 of 189 restores changed the best version, was not repeated. Those may have
  further causes.
