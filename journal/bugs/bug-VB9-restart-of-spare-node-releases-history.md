# VB9: A restart of the node that has space for a replacement releases history

**Found by.** A model, as tester.

**Promise.** OPS-12, CORE-17, and docs/runbooks.md: the leader frees only as much as is needed.

**Symptom.** One of six nodes dies. The other node of its zone has space for all of its stripes, but is down for 8 s when
`replace_node_after` ends. Versions 2, 4 and 5 are released. Without the restart, none is.

**Cause.** `free_space_for_replacements` in `crates/server/src/controller/placement_space.rs` releases history after 3 s, and considers only
the targets that are up. It does not wait for a target that is down but has not failed.

**Script.** `tests/known_bugs/nodes/restart_of_spare_node_releases_history.py`.

**Fix.** A stripe causes no release while a possible target is down or cannot write but has not failed, or has had broken links for less than
`replace_node_after`. A stripe that blocks submissions waits at most 30 s for a node that is down, and not for a link.

**Test.** Case VB9, and `placement::replacement_has_no_deficit_while_a_target_with_space_may_return`.

**Cost.** If that node never returns, a replacement that needs a release begins up to `replace_node_after` later.
