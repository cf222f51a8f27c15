# V8: `cluster init` revives revoked and suspended accounts

- **Found by:** A model, as tester of recovery.
- **Symptom:** After `cluster init` on emptied nodes, both sites synced and submitted.
- **Cause:** It took the accounts from the inventory, which has no states.
- **Fix:** In a directory that has had a cluster, it starts a next study from the history: states, tokens, former nodes and a higher
  version.
- **Test:** `operator_history::init_on_emptied_nodes_keeps_account_states_and_raises_the_version` (end to end).
- **Cost and limits:** The model is then not version 0. Witnessed charges are only in backups, so that count starts again, as before.
