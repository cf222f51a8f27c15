# E2: no token can restore after an unconfirmed revocation of `operator`

- **Found by:** A model, as tester of the fixes to restores. The release had no such bug.
- **Symptom:** New nodes accepted only the token that the restore revoked.
- **Cause:** The bootstrap token ignored every unconfirmed action.
- **Fix:** It ignores only unconfirmed rotations.
- **Test:** `operator_history::unconfirmed_changes_to_the_first_operator_block_neither_an_init_nor_a_restore`.
