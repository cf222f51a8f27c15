# UA7b: A member that never catches up keeps its stripes

**Found by.** A model, as tester.

**Promise.** CORE-13.

**Symptom.** A member restarts and cannot connect to its peers. It answers heartbeats, stores nothing, and is never replaced.

**Cause.** `has_been_down_for` in `crates/server/src/controller/node_health.rs` required missing heartbeats.

**Fix.** A node that has reported `is_catching_up` for all of `replace_node_after` is marked as failed, until it has caught up.

**Test.** `tests/known_bugs/nodes/member_that_never_catches_up_keeps_stripes.py`.

**Cost.** A node that needs longer than that to fetch the ledger loses its stripes, and regains them afterwards.
