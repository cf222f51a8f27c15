# TA5: A running node that receives no ledger entry is never replaced

**Found by.** A model, as tester.

**Promise.** CORE-13, docs/guarantees.md: other nodes take the vote and the stripes of a node that cannot catch up for `replace_node_after`.

**Symptom.** Packets of over 1,400 bytes to one node's peer port are dropped. It answers heartbeats, but applies no entry and stores no
chunk. After five times `replace_node_after` and ten rounds, it has its 20 stripes and its vote, while the status says that it has not
caught up. If all packets are dropped, it has neither.

**Cause.** `has_been_down_for` in `crates/server/src/controller/node_health.rs` relies on `is_catching_up`, which
`crates/consensus/src/consensus.rs` clears once per process. No later lag of `applied_index` counts.

**Script.** `tests/known_bugs/nodes/running_node_without_ledger_keeps_stripes.py`.
