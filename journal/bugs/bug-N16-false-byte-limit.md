# N16: the load plan limits uploads that would fit

- **Found by** a model, in the review of documented limits.
- **Symptom.** After intermittent disk stalls in a round of 35 kB, each site's limit was 1.6 kB, and the plan asked for two more
  nodes. Large bursts that had fitted also get a limit: see [load-plan.md](../load-plan.md).
- **Cause.** The first 0.4 s of every stall counted as saturation, although no byte was stored in it. Repeated stalls added up to
  a quarter of a period at almost no throughput.
- **Fix.** Time without a stored chunk counts as saturation only if requests still wait after the next chunks are stored. Otherwise it
  is an outage. The close waits for it as before.
- **What remains.** A stall of one replica set is [N16b](bug-N16b-stall-of-one-replica-set.md), which is fixed. The limit of large bursts is
  the trade that load-plan.md measures; those experiments were not repeated.
- **Tests.** Case N16, and `short_stalls_give_no_schedule` in crates/server/src/load/plan.rs.
