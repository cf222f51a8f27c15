# QA8: An isolated node confirmed a hold that then expired

**Found by.** A model, as tester.

**Symptom.** A node that the leader could not reach answered 204, and the version was released seconds later (API-08).

**Cause.** The node waited 500 ms for a heartbeat to carry the request, and then trusted its own ledger.

**Fix.** It forwards the request to the leader, through a new peer method, and the leader answers after a read barrier. Under a leader of an
earlier release, the node still relies on heartbeats, and adds the barrier.

**Cost.** A hold of a superseded version takes a peer request and a read barrier, and gets 503 without a leader.

**Test.** `holds::node_without_heartbeats_confirms_only_a_hold_that_the_leader_has_renewed`, and case QA8.
