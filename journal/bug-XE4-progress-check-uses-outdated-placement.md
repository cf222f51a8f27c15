# XE4: the simulation's progress check cut two replicas of one stripe

**Found by.** A model, with the fixed seed 15 at fe61db7.

**Symptom.** No submission was acknowledged while the links of two nodes were broken. One stripe had both among its three replicas.

**Cause.** An error of the scenario. It selects nodes that leave every stripe a majority, from a status that a move's commit then outdated.

**Fix.** It first waits until no move only awaits its commit. The limits, the seeds and the faults are unchanged.

**Test.** `fixed_seeds_keep_every_promise_and_reach_every_fault` in crates/determinism/tests/seeds.rs.
