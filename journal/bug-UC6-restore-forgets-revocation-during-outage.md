# UC6: a restore neither applies nor names a revocation that was attempted during the outage

- **Found by:** A model, as tester.
- **Promise:** OPS-07; docs/backup.md: if a command got no response and none has reached the cluster since, the restore names it, and a
  revocation applies.
- **Symptom:** With two of three nodes lost, `account revoke s0` times out. The restore does not mention it, and s0 submits to the restored
  cluster.
- **Cause:** `record_and_send_action` in crates/client/src/admin/recording.rs needs `GET /v1/round` for the entry's incarnation before it
  writes the entry. The documented row therefore holds only if the cluster fails between two requests of one command.
- **Script:** tests/known_bugs/operations/restore_forgets_revocation_during_outage.py.
- **Why it is open:** No fix was tried, for lack of time. The entry would need the history's last incarnation, which may be outdated, and no
  log copy would then resolve it. An entry for an action that was never sent would also make `study start` refuse the final backup.
