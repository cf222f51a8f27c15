# H10: a removed node held punctual sites' requests

- **Found by** a model, as tester of client histories. It was known as N32.
- **Symptom.** Sites that began just after a `remove-node` waited a second at that node, and were deferred.
- **Cause.** The node waited for a leader, which never contacts a removed node, and no heartbeat collected its delay.
- **Fix.** The leader's heartbeats include the node while it is in Raft's membership. Once it has left the ledger and the voters,
  its proposals and read barriers fail at once, also those in progress.
- **Test.** `removed_node_refuses_requests_without_waiting_for_a_leader` in crates/server/tests/simulated/membership.rs.
