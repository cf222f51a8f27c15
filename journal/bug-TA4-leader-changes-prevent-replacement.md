# TA4: Leader changes postpone the replacement of a dead node

**Found by.** A model, as tester.

**Promise.** CORE-13: after `replace_node_after`, others take a down node's stripes and vote.

**Symptom.** With `replace_node_after` of 10 s and an election every 7 s, a dead node still has its 6 stripes and its vote after 30 s.
Without the elections it has neither. With the default, one election in 5 minutes suffices.

**Cause.** `run_heartbeats` in `crates/server/src/controller/heartbeats.rs` clears `health` on a follower. A new leader inherits
`down_nodes` from the view, but not their `unavailable_tick_count`.

**Script.** `tests/known_bugs/nodes/leader_changes_prevent_replacement.py`.
