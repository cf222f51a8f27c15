# UA11: A drain silently places two replicas in one zone

**Found by.** A model, as tester.

**Promise.** OPS-18, CORE-10: the loss of one of three zones is survived.

**Symptom.** Three zones have two nodes each. One is drained, and the other in its zone lacks space for all of its stripes. The drain exits
with 0, and the status has no problem, but many stripes now have two replicas in one zone. After the loss of that zone every submission gets
503.

**Cause.** For an ineligible replica, `choose_move` in `crates/ledger/src/planner.rs` filters the targets by disk space before it ranks them
by zone conflicts, even if the outgoing node is healthy. `crates/server/src/problems.rs` reports no zone conflict.

**Script.** `tests/known_bugs/nodes/drain_places_two_replicas_in_one_zone.py`.

**Fix.** A replica that is up moves only to a node that adds no more zone conflicts than necessary. The status names the stuck drain.
The replacement of a failed node can still add a conflict, which the status does not report.

**Cost.** Such a drain waits until its zone has space.
