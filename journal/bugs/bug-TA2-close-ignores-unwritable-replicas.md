# TA2: The close does not wait for a stripe without a writable majority

**Found by.** A model, as tester.

**Promise.** CORE-09, CORE-30, docs/load.md: the close waits while a stripe has no majority.

**Symptom.** The stores of two of three nodes are read-only for 7 s around the deadline. The round closes 3 ms after its deadline, and a
site that began 5 s before it is deferred. If the two nodes are paused instead, the close waits and the site is accepted.

**Cause.** `sample_load` in `crates/server/src/controller/load.rs` computes `has_majorities` from `view.down_nodes` alone, without
`view.unwritable_nodes`. The uploads fail at once, so no request counts as delayed either.

**Script.** `tests/known_bugs/nodes/close_ignores_unwritable_replicas.py`.

**Fix.** A node that cannot write counts towards no majority there, as in the status and the metrics.

**Tests.** Case TA2, and `close_waits_while_a_stripe_has_no_writable_majority` in crates/server/tests/simulated/close_delay.rs.

**Cost.** During that fault a round closes up to `max_close_delay` later.
