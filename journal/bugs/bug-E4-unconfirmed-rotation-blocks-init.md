# E4: an unconfirmed rotation of `operator` blocks `cluster init`

- **Found by:** A model, as tester of the fixes to restores. The release had no such bug.
- **Symptom:** No active operator had the caller's token.
- **Cause:** The init applied a rotation whose token no account's file has.
- **Fix:** It skips the caller's own unconfirmed rotation, which `account rotate-token` then completes.
- **Test:** `operator_history::unconfirmed_changes_to_the_first_operator_block_neither_an_init_nor_a_restore`.
