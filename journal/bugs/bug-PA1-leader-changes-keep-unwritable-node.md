# PA1: Leader changes postpone the replacement of a node that cannot write

- Found by: a model, as tester. It is another trigger of TA4.
- Promise: CORE-13.
- Symptom: With `replace_node_after` of 10 s and an election every 7 s, a node with a read-only store still has its 5 stripes after 30 s. Without the elections it has none.
- Cause: `run_heartbeats` in `crates/server/src/controller/heartbeats.rs` clears `health` on a follower, including `write_blocked_since`. Only the time for which a node is down spans terms. By reading, the counts of lagging reports and of crashes restart too.
- Script: `tests/known_bugs/nodes/leader_changes_keep_unwritable_node.py`
- Fix: Each node reports for how long it has been unable to write. A leader uses that time once it has itself seen the fault for 4 s.
- Test: Case PA1, and `leader_changes_do_not_postpone_the_replacement_of_a_node_that_cannot_write` in `crates/server/tests/simulated/damaged_stores.rs`.
- Cost and limits: One optional field in a node's report. The time restarts with the node's process. The counts of lagging reports and of crashes still restart with each leader.
