# PD3: a node that receives ledger entries, but no chunk, is never replaced

- **Found by:** A model, as tester. It is another trigger of TA5, and commit 47c48929 has it too.
- **Promise:** CORE-13.
- **Symptom:** Packets of over 9,000 bytes to one node's peer port are dropped. After five times `replace_node_after`, it still has its
  10 stripes. The status says that it stores chunks late.
- **Cause:** By reading, `record_report` in crates/server/src/controller/node_health.rs counts only a lag in the ledger, whose entries fit.
- **Script:** tests/known_bugs/nodes/running_node_without_chunks_keeps_stripes.py.
- **Fix:** The [test of the data path](../node-health.md). Failing a node whose missing blobs do not decrease would also fail the nodes whose
  sources are slow or unreadable. Such a node also lacks nothing once its stripes have left, so it would return at once.
