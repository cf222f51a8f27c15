# UA4: The replacement of a node releases every old version although some fit

**Found by.** A model, as tester.

**Promise.** OPS-12, CORE-17, and docs/runbooks.md: the leader frees as much as is needed, and version 0 last.

**Symptom.** Four disks of 33 MiB hold versions 0, 4 and 6 to 10, of 4 MiB each. After a node dies, only 9 and 10 remain, and 16 MiB are
free on each disk. With 0, 8, 9 and 10 retained, the same replacement releases nothing, and the next round publishes.

**Cause.** As in UA3: `free_space_for_replacements` in `crates/server/src/controller/placement_space.rs` frees space for the history of the
incoming stripes, which the same release deletes (`list_replacement_deficits` in `crates/ledger/src/planner/disk_space.rs`).

**Script.** `tests/known_bugs/nodes/replacement_releases_too_much_history.py`.

**Fix.** That of [UA3](bug-UA3-replacement-overestimates-required-space.md).
