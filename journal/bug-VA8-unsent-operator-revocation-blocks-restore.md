# VA8: an unsent revocation of `operator` blocks a restore until the next provisioning

- **Found by:** A model, as tester.
- **Promise:** OPS-05; docs/backup.md: if `operator` is revoked, the alphabetically first active operator runs the restore.
- **Symptom:** `account revoke operator` fails during an outage, and the same nodes are emptied without the documented provisioning. The
  restore with admin.toml is refused as revoked, and that of the other operator times out with "knows no leader". Neither error names the
  remedy. After a confirmed revocation, no provisioning is needed.
- **Cause:** A regression of UC6. The restore applies the unsent revocation, but `write_action` in crates/provision/src/history.rs updates
  the bootstrap token only for a confirmed action.
- **Script:** tests/known_bugs/operations/unsent_operator_revocation_blocks_restore.py.
- **Why it is open:** A node accepts one bootstrap token. `study start` needs that of `operator` (VA7), and a restore that of the other
  operator (VA8), so changing the choice fixes one and worsens the other. A second token was not attempted. The fix of UC6 stays, because
  a restore that reactivates a revoked account is worse.
