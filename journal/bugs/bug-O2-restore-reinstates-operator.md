# O2: a restore reinstates the revoked account `operator`

- **Found by:** A model, as tester of operations.
- **Symptom:** After a restore with a token that the backup did not know, the revoked token of `operator` executed actions.
- **Cause:** The ledger lent `operator` to the caller by a rotation, which reinstates, and the command then rotated it back to the revoked
  token.
- **Fix:** The ledger lends only an active operator's account.
- **Test:** `operator_history::restore_with_an_unknown_token_does_not_reinstate_the_revoked_first_operator` (end to end).
- **Cost and limits:** Feature level 4.
