# UA7: Moves to a node that never catches up block all rounds after one crash

**Found by.** A model, as tester.

**Promise.** CORE-11, CORE-10, OPS-17.

**Symptom.** A fourth node is added while the others' firewalls refuse its connections. It answers heartbeats and stays `catching up`, and
17 stripes begin to move to it. After one old node crashes, every submission gets 503, long after `replace_node_after`. If the firewall
blocks both directions, rounds continue.

**Cause.** `list_capacities` in `crates/server/src/controller/membership.rs` counts a node with `is_catching_up` as up, so
`crates/ledger/src/planner.rs` begins moves to it and `is_move_obsolete` never aborts them. `list_updates` marks such a node as failed only
while the detector has it down, so by reading a restarted member in that state is never replaced either.

**Script.** `tests/known_bugs/nodes/move_to_node_without_outbound_links.py`.

**Fix.** For the planner, a node that has not caught up for 4 s is down. It gets no new stripe, and a move to it is aborted once the stripe
needs it for a majority. UA7b is the remainder.
