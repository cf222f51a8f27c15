# PA1: Leader changes postpone the replacement of a node that cannot write

- Found by: a model, as tester. It is another trigger of TA4.
- Promise: CORE-13.
- Symptom: With `replace_node_after` of 10 s and an election every 7 s, a node with a read-only store still has its 5 stripes after 30 s. Without the elections it has none.
- Cause: `run_heartbeats` in `crates/server/src/controller/heartbeats.rs` clears `health` on a follower, including `write_blocked_since`. Only the time for which a node is down spans terms. By reading, the counts of lagging reports and of crashes restart too.
- Script: `tests/known_bugs/nodes/leader_changes_keep_unwritable_node.py`
- **Open:** No fix was tried, for lack of time.
