# K5: a healthy member refused requests as "from before a restore"

- **Found by** a model, as tester of the cluster.
- **Symptom.** A node whose `node.toml` listed an unused spare answered 503 once most voters were nodes provisioned after its
  start.
- **Cause.** The comparison of the configuration with the ledger could not tell a newer ledger from an older one.
- **Fix.** A node records the configured nodes with which its ledger has passed the comparison, and skips it while they are
  unchanged. An old disk with a restored cluster's configuration is still refused.
- **Test.** `member_whose_configuration_lists_a_spare_serves_after_the_voters_are_replaced` in
  crates/server/tests/simulated/membership.rs.
- **Cost.** A new file, `ledger/configured-nodes`.
