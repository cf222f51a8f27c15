# TC10: a restore changes the best version of a finished study

- **Found by:** A model, as tester.
- **Promise:** OPS-01, OPS-27: a backup keeps the best version.
- **Symptom:** Seven sites report version 0, and one of them, which never trains, reports the later versions. The best is version 4, with
  loss 1. After the restore of the final backup it is version 0, with loss 5. Version 4 is still retained.
- **Cause:** `is_site_participating` in crates/ledger/src/best_version.rs needs a recent commit or a report of an open version. A restore
  makes all reports final, so `has_remaining_quorum` finds no reporter, and `promote_sparse_best` keeps the earlier version.
- **Script:** tests/known_bugs/operations/restore_changes_best_of_evaluating_site.py.
