# VA7: an unsent revocation of `operator` blocks `study start`

- **Found by:** A model, as tester.
- **Promise:** docs/study.md: `study start` opens the next study on emptied nodes. The fix of UC6 says that it ignores an unsent action.
- **Symptom:** `account revoke operator` fails because the nodes are stopped. After provisioning, `study start` with admin.toml times out
  with "knows no leader". With the other operator's file it succeeds, and `operator` is still active.
- **Cause:** A regression of UC6. `choose_bootstrap_token` in crates/provision/src/node_files.rs applies the unsent revocation, whereas
  `start_next_study` calls `remove_unsent_actions`. By reading, a second `cluster init` behaves alike.
- **Script:** tests/known_bugs/operations/unsent_operator_revocation_blocks_next_study.py.
- **Why it is open:** A node accepts one bootstrap token. `study start` needs that of `operator` (VA7), and a restore that of the other
  operator (VA8), so changing the choice fixes one and worsens the other. A second token was not attempted. The fix of UC6 stays, because
  a restore that reactivates a revoked account is worse.
