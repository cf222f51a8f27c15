# VB2: A restart during a waiting drain places two replicas in one zone

**Found by.** A model, as tester.

**Promise.** OPS-18, CORE-10.

**Symptom.** A drain waits for disk space in its zone. Either node of that zone restarts within 3 s. The waiting stripes move to the other
zones and stay there, and the status has no problem.

**Cause.** `choose_move` in `crates/ledger/src/planner.rs` computes `max_conflicts` only from the targets that are up, and drops the limit
as soon as the outgoing node is down, although neither has failed.

**Script.** `tests/known_bugs/nodes/restart_during_drain_breaks_zones.py`.
