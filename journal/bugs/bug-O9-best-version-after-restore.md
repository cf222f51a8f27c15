# O9: after a restore, a revert selected a wrong best version

- **Found by** a model, as tester of operations.
- **Symptom.** A revert left no best version, and then a worse one than a pinned version.
- **Cause.** The restored search had only the score of the backup's best version, and no earlier revert.
- **Fix.** From feature level 4 on, a restore scores every version of the backup and rebuilds the reverts, from the records that it
  imports. That also works for old backups.
- **Test.** `revert_in_or_after_a_restore_selects_the_best_of_the_versions_in_the_backup` in crates/ledger/tests/ledger/evaluations.rs.
