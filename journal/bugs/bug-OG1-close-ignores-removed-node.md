# OG1: the close does not wait for sites whose requests a removed node holds

- **Found by** a model, in repeated runs of case H10 on a loaded host.
- **Symptom.** After a `remove-node` 1.5 s before the deadline, sites that began in time were deferred. The removed node answered one
  commit after about a second, and held chunk uploads until the sites gave up on it. The other sites were accepted.
- **Cause.** H10's fix ends only the proposals and read barriers of a removed node. A commit's durability check and a chunk's wait for
  its begin go on. The leader sends no heartbeat to a node outside Raft's membership, so it saw neither a queue nor a node that is down.
- **Fix.** A node that answered the leader counts as down for 5 s after it leaves the membership, so the close waits for the failover.
- **Test.** `close_waits_for_the_failover_from_a_node_that_has_just_been_removed` and the next test in
  crates/server/tests/simulated/close_delay.rs. Case H10 also failed when its sites lacked processor time, so it now runs at a
  high priority and on tmpfs, with the same sites and times.
- **Cost and limits.** A round that is due within those 5 s waits 1.5 s for absent sites. An upload that began before their end is awaited
  as after a node's restart. The removed node still holds those requests, and a new leader does not take over the 5 s.
