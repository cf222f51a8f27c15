# YA3: A stripe with a failed and a full replica blocks every submission

**Found by.** A model, as tester. A regression of the fix of VB7.

**Promise.** CORE-17, docs/runbooks.md: a move for which submissions wait may release the latest round's chunks.

**Symptom.** One of five nodes fails, and another's disk is full. The other three could take the failed node's stripes if the latest round's
chunks were released. Nothing is released or moved, and every submission gets 507. Before the fix of VB7, the stripes moved and the
submission was accepted.

**Cause.** For a failed replica, `choose_move` in `crates/ledger/src/planner.rs` derives `is_urgent` from `is_up` alone, so a replica that
refuses submissions for lack of space counts towards the majority. `free_space_for_replacements` then keeps the latest round. By reading,
such a stripe also waits `replace_node_after` instead of 30 s for a target that is down.

**Script.** `tests/known_bugs/nodes/failed_and_full_replica_block_submissions.py`.

**Fix.** A full replica does not count towards the majority that makes a replacement non-urgent.

**Test.** Case YA3.

**Cost.** None.
