# M2c: an idle ledger counts as stalled in a congestion

- **Found by** the test of [M2](bug-M2-slow-cluster-moves-leader.md), whose seed 15 failed after other changes had altered its schedule.
  A model diagnosed it, only in the simulation.
- **Symptom.** The leader transferred its leadership during a congestion of all links, in 2 of 200 seeds.
- **Cause.** All sites were uploading chunks, so nobody proposed an entry for 8 s. The leader took that for a stall of its appends, and
  rechecked its links for only 100 ms.
- **Fix.** The 8 s count only while the leader's log has an unapplied entry. None of 600 seeds then failed.
- **Test.** `uniformly_congested_cluster_keeps_its_leader`, unchanged.
