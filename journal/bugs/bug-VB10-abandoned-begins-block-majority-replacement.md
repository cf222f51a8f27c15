# VB10: Abandoned submissions block the replacement of a stripe without a majority

**Found by.** A model, as tester.

**Promise.** docs/guarantees.md: after 30 s the leader replaces one of two replicas that are down. CORE-17.

**Symptom.** Two of five nodes die, and nine sites try to begin a submission and give up. After 30 s, 26 moves begin. None has completed 25
s later, and a new submission gets 507. Without the begins it is accepted.

**Cause.** `is_replacement_blocked` in `crates/server/src/controller/disk_space.rs` requires that the outgoing node has failed, which it has
not before `replace_node_after`. `find_shortage` ignores every refusal while some stripe has no majority.

**Script.** `tests/known_bugs/nodes/abandoned_begins_block_majority_replacement.py`.

**Fix.** Stalled submissions also yield to the move of a stripe without a majority, and during a shortage. They also yield if their stored
chunks prevent such a move from beginning.

**Test.** Case VB10, and `disk_placement::stored_chunks_of_stalled_submissions_yield_to_a_stripe_without_a_majority`.

**Cost.** Their sites upload again.
