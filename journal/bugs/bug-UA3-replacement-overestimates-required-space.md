# UA3: A dead node is never replaced although a release of history would make room

**Found by.** A model, as tester.

**Promise.** CORE-13, CORE-17, and docs/runbooks.md: history yields to the replacement of a failed node.

**Symptom.** Four equal disks hold seven versions, two of them pinned. A node dies and keeps all 49 stripes, and nothing is released. If the
operator releases the unpinned history, the replacement completes and rounds continue. Without pins, a replacement node of 24 MiB beside
three of 64 MiB took only 30 of 65 stripes, and all after such a release.

**Cause.** `list_replacement_deficits` in `crates/ledger/src/planner/disk_space.rs` sizes the incoming stripes with all their history, and
`free_space_for_replacements` in `crates/server/src/controller/placement_space.rs` compares that only with what a release frees among the
stripes that a node already holds. A release also shrinks the incoming stripes. By reading, `record_blocked_replacement` can also assign
stripes to a node that has no history to free, which prevents every release.

**Script.** `tests/known_bugs/nodes/replacement_overestimates_required_space.py`.

**Fix.** For each candidate release, the leader runs the planner on the resulting ledger and the predicted free space. It takes the first
release that leaves no replacement blocked.

**Cost.** One planner run for each candidate, every 3 s while a replacement is blocked.
