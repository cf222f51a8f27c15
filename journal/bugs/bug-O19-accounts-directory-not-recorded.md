# O19: an action run inside `accounts/` is not recorded

- **Found by:** A model, as tester of operations.
- **Symptom:** A restore undid a revocation that was run with `--config alice.toml`.
- **Cause:** The deployment directory was derived from the path's text.
- **Fix:** The canonical path is tried too, which also covers symbolic links. `cluster start` and `run`, which recorded nothing, now use the
  same client.
- **Test:** `operator_history::restore_repeats_actions_from_another_directory_and_from_the_accounts_directory` (end to end).
