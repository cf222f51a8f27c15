# TA2: The close does not wait for a stripe without a writable majority

**Found by.** A model, as tester.

**Promise.** CORE-09, CORE-30, docs/load.md: the close waits while a stripe has no majority.

**Symptom.** The stores of two of three nodes are read-only for 7 s around the deadline. The round closes 3 ms after its deadline, and a
site that began 5 s before it is deferred. If the two nodes are paused instead, the close waits and the site is accepted.

**Cause.** `sample_load` in `crates/server/src/controller/load.rs` computes `has_majorities` from `view.down_nodes` alone, without
`view.unwritable_nodes`. The uploads fail at once, so no request counts as delayed either.

**Script.** `tests/known_bugs/nodes/close_ignores_unwritable_replicas.py`.
