# YC4: a restore with `--version` onto nodes of 0.1.0 fails after it has created the ledger

- **Found by:** A model, as tester.
- **Promise:** OPS-05, docs/upgrading.md: only a restore without `--version` is refused onto nodes of 0.1.0.
- **Symptom:** The command exits with "no endpoint PUT /v1/archive". The nodes keep a ledger that never opens.
- **Cause:** `begin_restore` in crates/client/src/admin/restore.rs calls `refuse_first_release` only for version 0, but `import_backup`
  needs an endpoint that 0.1.0 lacks. That release also ignores `later_actions`, so the restore should be refused.
- **Script:** tests/known_bugs/operations/restore_with_version_onto_first_release_fails.py.
- **Fix:** With `--version`, the command checks the nodes' release before it creates the ledger. That costs one status request.
- **Test:** Case YC4.
