# TC6: empty nodes refuse an operator that was suspended and resumed

- **Found by:** A model, as tester.
- **Promise:** OPS-05, docs/operator-guide.md: a node without a ledger accepts the token of `operator` unless that account is suspended or
  revoked, and running nodes record a change.
- **Symptom:** `operator` is suspended, the new `node.toml` is installed as the guide says, and `operator` is resumed. Its later
  `backup restore` or `study start` exits with 4.
- **Cause:** `BootstrapTokens::load` in crates/server/src/api/bootstrap_token.rs prefers the configured hash to the recorded one unless it
  is retired. The other operator's token is still valid, so it is not.
- **Script:** tests/known_bugs/operations/resumed_operator_cannot_restore.py.
- **Fix:** If the history has a suspension or a revocation of the calling bootstrap operator, the command also offers the tokens of the
  directory's other active operators for the request that creates the ledger. The node is unchanged: its files are the same after a second
  suspension while it was down, when it must refuse that token.
- **Limit:** If the other operator's file has left the directory, `node.toml` must be installed again.
- **Test:** Case TC6.
