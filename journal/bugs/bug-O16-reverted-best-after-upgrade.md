# O16: a version reverted under 0.2.0 stayed the best after the upgrade

- **Found by** a model, as tester of operations.
- **Symptom.** `model export --version best` wrote the reverted weights.
- **Cause.** The state of feature level 2 does not have a revert's target. Only the archive has it, which the state machine cannot
  read.
- **Fix.** After the rise to level 4, the leader proposes the archived actions, restores and metrics that the ledger asks for. That
  also repairs a cluster that 0.3.0 upgraded or restored. A version that was already released cannot become the best.
- **Test.** `version_that_was_reverted_at_level_2_is_not_the_best_after_the_upgrade` in crates/ledger/tests/ledger/evaluations.rs.
- **Cost.** Those records pass through the log once.
