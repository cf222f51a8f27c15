# TG3: Each short failure of a node delays the close by a whole failover

- **Found by** a model, by reading the code. The test reproduces it.
- **Symptom.** A node requires a failover ten times in 10 s. A round of 100 s then grants an upload 80 s, up to `max_close_delay`. A node
  that stays down causes 8 s. This was not tried on a running cluster.
- **Cause.** `DelayClock::record_interval` added a failover's duration at each recovery, even if the previous one had not elapsed.
- **Fix.** Overlapping failovers count once. An upload that spans such an overlap gets one more failover, since it may have begun after the first.
- **Test.** `overlapping_failovers_count_once` in crates/server/src/load/close.rs.
- **Cost.** Heartbeats gain two fields, which earlier releases ignore.
