# K7: a drained or replaced node that was off delayed every close

- **Found by** a model, as tester of the cluster.
- **Symptom.** Each close was 1.5 s late if a site was absent, and over 6 s late after one begin without an upload.
- **Cause.** Any member that was down earned sites the time for a failover.
- **Fix.** A node that has been down for `replace_node_after` and holds no stripe no longer counts.
- **Test.** `drained_node_that_is_down_delays_no_close` in crates/server/tests/simulated/close_delay.rs.
