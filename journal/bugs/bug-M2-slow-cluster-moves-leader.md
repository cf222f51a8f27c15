# M2: a uniformly slow cluster moved its leader

- **Found by** the simulation's `--punctuality` mode.
- **Symptom.** The leader transferred its leadership during a congestion of all links (seed 7006629 at 71b83dd7), or as one ended.
- **Cause.** A follower reported `is_forwarding_stalled`. The leader's link check exceeded `LINK_TIMEOUT`, while that of a voter with a
  shorter queue succeeded.
- **First fix.** The leader checked its links again for 100 ms. That covered only a congestion that had ended.
- **Fix.** The recheck covers only the links that the successor has and the leader lacks. Its timeout grows with the median round trip
  of the heartbeats.
- **A regression during development.** With that rule alone, 40 sites on seven nodes with links of 300 kB/s did not finish in 600 s, in 3
  of 3 seeds. By reading, an append timed out in the leader's queue and was repeated with a larger batch, because its timeout presumes
  1 MB/s. The needless transfer had ended that state. A leader that applies no entry for 8 s beside stalled requests therefore keeps the
  recheck of 100 ms.
- **Tests.** `uniformly_congested_cluster_keeps_its_leader` in crates/determinism/tests/uniform_congestion.rs failed in about half of its
  seeds. `leader_whose_link_is_full_of_repeated_appends_is_replaced` in crates/server/tests/simulated/links.rs has the regression.
- **Cost.** A transfer for broken links takes 100 ms longer, and up to 1.4 s during a congestion.
