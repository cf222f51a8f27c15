# UA5: Two full nodes block all submissions while history fills the other disks

**Found by.** A model, as tester.

**Promise.** CORE-17: if releasing history makes room, a blocked cluster frees space within seconds.

**Symptom.** Another file fills two of five disks to a quarter of `reserved_disk_bytes`, and unpinned history fills the other three. Every
begin gets 507, and nothing is released. If the operator releases the history, the stripes move and the submission is accepted.

**Cause.** The fixes of B3 and B7 do not combine. `choose_move` in `crates/ledger/src/planner.rs` records a blocked move only for a failed
node, not for a `full_replica`, and `plan_releases` (`crates/server/src/controller/disk_space.rs`, `release_plan.rs`) considers only the
current placement.

**Fix.** If the replicas that lack space for a refused submission leave a stripe without a majority, its move needs no headroom, and counts
as a blocked replacement, for which the leader releases history. One full replica, or a shortage without a refused submission, costs no
history.

**Test.** `tests/known_bugs/nodes/history_prevents_unloading_full_nodes.py`.

**Cost.** Sites wait for at least 13 s before the release.
