# VA7: an unsent revocation of `operator` blocks `study start`

- **Found by:** A model, as tester.
- **Promise:** docs/study.md: `study start` opens the next study on emptied nodes. The fix of UC6 says that it ignores an unsent action.
- **Symptom:** `account revoke operator` fails because the nodes are stopped. After provisioning, `study start` with admin.toml times out
  with "knows no leader". With the other operator's file it succeeds, and `operator` is still active.
- **Cause:** A regression of UC6. `choose_bootstrap_token` in crates/provision/src/node_files.rs applies the unsent revocation, whereas
  `start_next_study` calls `remove_unsent_actions`. By reading, a second `cluster init` behaves alike.
- **Script:** tests/known_bugs/operations/unsent_operator_revocation_blocks_next_study.py.
- **Fix:** A node accepts one bootstrap token, and after an unconfirmed revocation the command cannot know which. `study start`,
  `cluster init` and `backup restore` now probe the nodes with the directory's tokens of the operators concerned, and send the one request
  that creates the ledger with the accepted token. The caller must still be an active operator of that ledger. A second token in `node.toml`
  was rejected, because earlier releases refuse an unknown key.
- **Test:** Case VA7.
- **Cost and limits:** One more request in that situation. The directory must have the file with the accepted token. Otherwise the error
  names `bootstrap_token_hash`, and that file's holder runs the command.
