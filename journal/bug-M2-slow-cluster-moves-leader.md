# M2: a uniformly slow cluster moved its leader

- **Found by** the simulation's `--punctuality` mode.
- **Symptom.** The leader transferred its leadership at the instant when a congestion of all links ended.
- **Cause.** Its own link check timed out in the congestion. The other voters check later, and theirs succeeded.
- **Fix.** The leader checks its links again, for up to 100 ms, before it transfers.
- **Test.** `punctual_sites_are_on_time_under_every_disturbance` in crates/determinism/tests/seeds.rs failed at seed 40 without
  the fix. Any change of the code changes what that seed does.
- **Cost.** A transfer for broken links takes up to 100 ms longer.
- **Still open.** Seed 91000566 moved the leader with this fix. Its cause was not examined.
  It passes at f26a31d, as do the original seeds 91000109, 91000931 and 91001291, which does not show a fix.
  Seed 7006629 at 71b83dd7 transfers it 2.3 s into a congestion that has not ended, while no node is down or slow.
- **Remaining cause**, by reading. A follower reports `is_forwarding_stalled`, and the leader's link check exceeds `LINK_TIMEOUT`, while that
  of a voter with a shorter queue at that time succeeds. The recheck of 100 ms cannot succeed during a congestion. No further fix was tried.
- **Test of the remainder.** `uniformly_congested_cluster_keeps_its_leader` in crates/determinism/tests/uniform_congestion.rs is expected to
  fail. With 8 sites and equal links of 200 or 300 kB/s, 4 of 8 seeds transfer the leadership. At 130 kB/s, or with 20 sites, none of 8 does.
- **Measured.** None of the 2,000 seeds from 91000000 fails at f26a31d. At 5e415b3, three of them failed in this way.
