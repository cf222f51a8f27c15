# UC6: a restore neither applies nor names a revocation that was attempted during the outage

- **Found by:** A model, as tester.
- **Promise:** OPS-07; docs/backup.md: if a command got no response and none has reached the cluster since, the restore names it, and a
  revocation applies.
- **Symptom:** With two of three nodes lost, `account revoke s0` times out. The restore does not mention it, and s0 submits to the restored
  cluster.
- **Cause:** `record_and_send_action` in crates/client/src/admin/recording.rs needs `GET /v1/round` for the entry's incarnation before it
  writes the entry. The documented row therefore holds only if the cluster fails between two requests of one command.
- **Script:** tests/known_bugs/operations/restore_forgets_revocation_during_outage.py.
- **Fix:** A command records its action before its first request, with an unknown incarnation, and removes that entry when the cluster
  responds. Any later copy of a log resolves the entry. `cluster init` and `study start` ignore it, because the action was never sent.
- **Test:** Case UC6. Case UL2 checks that the entry neither outlasts a later command nor blocks `study start`.
- **Cost and limits:** Each such command writes two more files. The entry has the operator's time. If that clock is behind the last
  confirmed action on the same account, and no copy of a log has that action, the restore names the action as not repeated.
