# V15: a revoked site downloaded from an isolated node

- **Found by** a model, as tester of suspected losses. It was known as N24.
- **Symptom.** The layout and weights were still served 65 s after the revocation.
- **Cause.** One read barrier after the start let a node authenticate from a ledger of any age.
- **Fix.** A node repeats its read barrier every 2 to 4 s, and refuses requests once the last success is 10 s old. A site's own
  receipts, status, liveness, metrics and resume still need no quorum.
- **Test.** `isolated_node_stops_serving_a_revoked_site` in crates/server/tests/simulated/access.rs.
- **Cost.** Downloads in progress pause after 10 s without a quorum. They used to continue.
