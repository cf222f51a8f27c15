# XE4: a leader with broken links completed a move onto itself

**Found by.** A model, with the simulation's fixed seed 15 at fe61db7.

**Symptom.** The leader and another node had broken links. A move then replaced a healthy replica with the leader, which left that stripe
without a majority, and no submission was acknowledged.

**Cause.** `confirm_completed_moves` asked the incoming node to call the leader back, which always succeeds if both are one node.

**Fix.** Another node must call the leader back. A change of the scenario was tried first, and undone when its second reader found this cause.

**Test.** `move_onto_a_leader_without_inbound_connections_completes_only_after_their_repair` in crates/server/tests/simulated/links.rs.
