# YC5: the loss of every node's ledger raises no alert for 15 minutes

- **Found by:** A model, as tester.
- **Promise:** OPS-32: MoefedNoQuorum fires when no node reaches a ledger quorum.
- **Symptom:** Every node starts with an empty data directory, as with unmounted volumes. Neither MoefedNoQuorum nor MoefedNodeDown fires.
  After 15 minutes MoefedNodeNotReady warns, and its runbook does not name this cause.
- **Cause:** A regression of XC6. `encode_not_ready` in crates/server/src/metrics.rs answers with `moefed_ready` alone. The failed scrape
  used to raise MoefedNodeDown after 2 minutes. The response lacks `moefed_ledger_has_quorum 0`.
- **Script:** tests/known_bugs/operations/lost_ledgers_raise_no_quorum_alert.py.
- **Fix:** That response also has `moefed_ledger_has_quorum 0`.
- **Test:** Case YC5.
