# V2: the close forgot an outage at a change of leader

- **Found by** a model, as tester of suspected losses.
- **Symptom.** After 6.5 s without packets, the round closed 1.8 s after its deadline, and punctual sites were deferred.
- **Cause.** A follower took a heartbeat's state as current on arrival, even if TCP had delivered it after the outage. As the next
  leader it counted from there.
- **Fix.** The state carries the total time that its samples cover. A follower advances its timestamp only by the growth of that
  total, plus an eighth.
- **Test.** `heartbeat_that_an_outage_delayed_does_not_hide_the_outage_from_the_next_leader` in crates/server/src/load/mod.rs.
- **Cost.** A new optional field in heartbeats.
