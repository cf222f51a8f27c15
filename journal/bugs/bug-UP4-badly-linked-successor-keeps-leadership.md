# UP4: a newly elected leader with broken links transfers the leadership late

- **Found by** the simulation's `--quantized` mode: seed 7007718 at 71b83dd7.
- **Symptom.** The leader stops receiving. After 3 s a voter that cannot connect to three nodes is elected. It finds them down after
  0.6 s, and transfers the leadership 2.9 s later. The first acknowledgement takes 6.6 s, and the limit is 5 s.
- **Cause.** A new leader that inherits no down nodes has no symptoms in its first 0.6 s. `OverloadFilter` took that for working links,
  and so postponed the transfer by 2 s during an overload or a byte limit.
- **Fix.** The filter applies only once a leader has been without symptoms at least 2 s into its term. A new leader also checks the links
  at once, while its heartbeats are still timing out.
- **Test.** `new_leader_with_broken_links_is_replaced_in_time_despite_a_byte_limit` in crates/server/tests/simulated/links.rs. Without the
  fix, no voter with intact links led after 5 s, in 3 of 3 seeds. The original seed was not replayed, because the fix changes its schedule.
- **Cost.** One link check in each term. In an overload, only the recheck of [M2](bug-M2-slow-cluster-moves-leader.md) protects a new leader
  from a needless transfer.
