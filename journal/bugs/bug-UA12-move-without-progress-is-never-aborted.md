# UA12: Moves to a member that cannot fetch block every publication after one crash

**Found by.** A model, as tester.

**Promise.** CORE-11, CORE-13, OPS-17.

**Symptom.** A member that has caught up can no longer connect to its peers, and stripes move to it. After another node crashes, a
submission is acknowledged, but its round never publishes. On five nodes, two of a dead node's stripes stay assigned to such a member,
although another node could take them, even if the member still reaches the leader.

**Cause.** `is_move_obsolete` in `crates/ledger/src/planner.rs` aborts a move only if the incoming node is down, ineligible or full. Its
failed fetches (`crates/blobs/src/repair.rs`) are not considered, even while the stripe needs it for a majority.

**Fix.** The leader asks the incoming node of each move for its links every second (`controller/move_links.rs`). After four failed checks in
a row a link is broken. The planner aborts a move whose incoming node has no link with the leader or with any live replica, and chooses
another target. The checks continue until the link works again.

**Test.** `tests/known_bugs/nodes/move_without_progress_is_never_aborted.py`.

**Cost.** A publication that needs the move waits about 7 s. Each incoming node pings every node once a second. A new leader starts the
checks again, and a node of release 0.1.0 cannot be checked.
