# TA3: A node that crashes soon after each catch-up is never replaced

**Found by.** A model, as tester.

**Promise.** CORE-13, docs/consensus.md: if each restart ends with an fsync error, the node counts as failed after `replace_node_after`.

**Symptom.** One node's fsync fails for its store's segments, but not for its ledger. With `replace_node_after` of 8 s, it still holds its 5
stripes after 15 starts in 30 s. If it stays down, it holds none. By reading, a node that is killed for memory after each start behaves
alike.

**Cause.** `record_report` in `crates/server/src/controller/node_health.rs` resets `unavailable_tick_count` at the first report that is not
`is_catching_up`, and `list_updates` in `controller/membership.rs` ends a failure on the same report. The store is first written after the
catch-up, by the repair.

**Script.** `tests/known_bugs/nodes/crash_loop_after_catch_up_keeps_stripes.py`.
