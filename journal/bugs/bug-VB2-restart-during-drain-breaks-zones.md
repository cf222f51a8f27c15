# VB2: A restart during a waiting drain places two replicas in one zone

**Found by.** A model, as tester.

**Promise.** OPS-18, CORE-10.

**Symptom.** A drain waits for disk space in its zone. Either node of that zone restarts within 3 s. The waiting stripes move to the other
zones and stay there, and the status has no problem.

**Cause.** `choose_move` in `crates/ledger/src/planner.rs` computes `max_conflicts` only from the targets that are up, and drops the limit
as soon as the outgoing node is down, although neither has failed.

**Fix.** `get_max_zone_conflicts` also counts the nodes that are down but have not failed. The limit ends only when the outgoing node has
failed, or has left the stripe without a majority for 30 s.

**Test.** `tests/known_bugs/nodes/restart_during_drain_breaks_zones.py`, and
`waiting_drain_keeps_its_zone_during_restarts_and_blocks_no_other_drain` in the ledger's tests.

**Cost.** A drain or removal waits up to `replace_node_after` for a node of its zone that is down, unless that node is drained too.
