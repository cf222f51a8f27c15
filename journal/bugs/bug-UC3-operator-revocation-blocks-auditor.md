# UC3: revoking `operator` disables the auditor of admin.toml

- **Found by:** A model, as tester.
- **Promise:** SEC-06: an account command affects no other account; docs/audit.md: an audit needs `auditor_token`.
- **Symptom:** After `account revoke operator`, `moefed audit` and `moefed metrics` with admin.toml exit with 3 and `the token of account
  operator is revoked`, although `auditor` is active.
- **Cause:** `Admin::open` in crates/client/src/admin/mod.rs makes the operator's connection the `reader` whenever the file has that token,
  and `open_round_reader` uses it for the layout, hashes and record.
- **Script:** tests/known_bugs/operations/operator_revocation_blocks_auditor.py.
- **Fix:** An audit and its export send every request with the `auditor_token`. A command that either role may run, such as `moefed
  metrics`, is repeated with the `auditor_token` if the `operator_token` is refused.
- **Test:** Case UC3.
