# XC6: a node without a ledger raises MoefedNodeDown instead of MoefedNodeNotReady

- **Found by:** A model, as tester.
- **Promise:** OPS-32, docs/runbooks.md MoefedNodeNotReady: "A new node stays in this state until `moefed cluster add-node NAME`".
- **Symptom:** A running node that is not yet added answers an auditor's `GET /metrics` with 503. Prometheus gets no `moefed_ready`, and
  counts the node as down.
- **Cause:** `identify_caller` in crates/server/src/api/authentication.rs admits only the bootstrap token on a node without a ledger, and
  deploy/prometheus.yml uses an auditor's.
- **Script:** tests/known_bugs/operations/new_node_cannot_be_scraped.py.
- **Fix:** For a token that it cannot check, a node without a ledger serves only `moefed_ready 0`. `/readyz` tells anyone the same.
- **Test:** Case XC6.
