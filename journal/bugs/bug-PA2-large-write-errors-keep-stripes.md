# PA2: A node whose writes of several blocks fail is never replaced

- Found by: a model, as tester. It is another trigger of TA8.
- Promise: CORE-13.
- Symptom: Writes of over 4 KiB in one node's store fail with EIO. After five times `replace_node_after`, it still has its 6 stripes. If shorter writes fail too, it has none.
- Cause: `retry_failed_write` in `crates/store/src/writer.rs` clears `write_error` after a write of one block, although segment writes keep failing. One report without the error resets `write_blocked_since` in `crates/server/src/controller/node_health.rs`.
- Script: `tests/known_bugs/nodes/large_write_errors_keep_stripes.py`
- Fix: The test write has the length of the batch that failed last, up to 4 MiB and half of the free space. Its file is deleted after a failure too.
- Test: Case PA2.
- Cost and limits: A node with a write error writes up to 4 MiB twice a second. A fault that spares new files of that length still clears the error.
