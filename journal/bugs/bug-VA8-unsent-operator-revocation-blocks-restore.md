# VA8: an unsent revocation of `operator` blocks a restore until the next provisioning

- **Found by:** A model, as tester.
- **Promise:** OPS-05; docs/backup.md: if `operator` is revoked, the alphabetically first active operator runs the restore.
- **Symptom:** `account revoke operator` fails during an outage, and the same nodes are emptied without the documented provisioning. The
  restore with admin.toml is refused as revoked, and that of the other operator times out with "knows no leader". Neither error names the
  remedy. After a confirmed revocation, no provisioning is needed.
- **Cause:** A regression of UC6. The restore applies the unsent revocation, but `write_action` in crates/provision/src/history.rs updates
  the bootstrap token only for a confirmed action.
- **Script:** tests/known_bugs/operations/unsent_operator_revocation_blocks_restore.py.
- **Fix:** That of VA7: the other operator's restore creates the ledger with the token that the nodes accept. The refusal of admin.toml
  names the repeated revocation and the remedy.
- **Test:** Case VA8, which also checks that `operator` is revoked afterwards.
