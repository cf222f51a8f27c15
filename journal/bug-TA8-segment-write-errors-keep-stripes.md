# TA8: A node that can write no segment is never replaced if a small write succeeds

**Found by.** A model, as tester.

**Promise.** CORE-13, docs/storage-and-network.md: after a write error and `replace_node_after`, other nodes take the node's stripes.

**Symptom.** Every write of at least 4 KiB in one node's store fails with EIO. After five times `replace_node_after` and ten rounds, it has
stored nothing and still holds its 6 stripes. If shorter writes fail too, it holds none.

**Cause.** `retry_failed_write` in `crates/store/src/writer.rs` clears `write_error` every 500 ms after a buffered write of 4 bytes. One
report without the error resets `write_blocked_since` in `crates/server/src/controller/node_health.rs`.

**Script.** `tests/known_bugs/nodes/segment_write_errors_keep_stripes.py`.
