# TC9: a refused command copies no actions

- **Found by:** A model, as tester.
- **Promise:** docs/backup.md: every command that reaches the cluster copies the actions of other directories.
- **Symptom:** Another directory revokes a site. This directory's `round close` is then refused, because the round is empty. After a
  restore the site is active. The restore's output gives the time of the last successful command.
- **Cause:** `HistoryClient::update_history` in crates/cli/src/admin_options.rs is called only after a command has succeeded.
- **Script:** tests/known_bugs/operations/refused_command_copies_no_actions.py.
- **Fix:** A failed command also updates the history, if a node with a ledger has responded and the error is no timeout.
- **Test:** Case TC9.
