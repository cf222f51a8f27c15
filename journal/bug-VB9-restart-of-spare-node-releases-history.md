# VB9: A restart of the node that has space for a replacement releases history

**Found by.** A model, as tester.

**Promise.** OPS-12, CORE-17, and docs/runbooks.md: the leader frees only as much as is needed.

**Symptom.** One of six nodes dies. The other node of its zone has space for all of its stripes, but is down for 8 s when
`replace_node_after` ends. Versions 2, 4 and 5 are released. Without the restart, none is.

**Cause.** `free_space_for_replacements` in `crates/server/src/controller/placement_space.rs` releases history after 3 s, and considers only
the targets that are up. It does not wait for a target that is down but has not failed.

**Script.** `tests/known_bugs/nodes/restart_of_spare_node_releases_history.py`.
