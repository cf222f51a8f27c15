# PD3: a node that receives ledger entries, but no chunk, is never replaced (open)

- **Found by:** A model, as tester. It is another trigger of TA5, and commit 47c48929 has it too.
- **Promise:** CORE-13.
- **Symptom:** Packets of over 9,000 bytes to one node's peer port are dropped. After five times `replace_node_after`, it still has its
  10 stripes. The status says that it stores chunks late.
- **Cause:** By reading, `record_report` in crates/server/src/controller/node_health.rs counts only a lag in the ledger, whose entries fit.
- **Script:** tests/known_bugs/nodes/running_node_without_chunks_keeps_stripes.py.
- **Open:** No fix was tried, for lack of time.
