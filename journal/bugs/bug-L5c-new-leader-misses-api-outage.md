# L5c: a new leader misses an outage of the API ports

- **Found by** CI, where case [L5](bug-L5-close-ignores-api-outage.md) failed once. A model diagnosed it.
- **Symptom.** The API ports become unreachable before a leader's election, or within 0.5 s after it. A punctual site is deferred.
  With the nodes' starts up to 0.3 s apart, L5's script failed 2 of 200 runs at real-time priority, and none of 358 on a loaded machine,
  where its set-up takes longer.
- **Cause.** An outage counts only after an earlier answer. Only the leader probed, for the first time up to 0.5 s after its election,
  and after a failed first probe it waited 5 s.
- **Fix.** Every voter probes, a follower every 5 s and more often just after its start. An election starts a probe at once.
  The same script then passed 300 of 300 runs at real-time priority. Case L5 is unchanged.
- **Cost.** One request to `/healthz` every 5 s from each voter that does not lead.
- **What remains.** A leader that has not had an answer since its own start cannot distinguish the outage from a missing route.
- **Tests.** `close_waits_for_an_api_outage_that_began_before_the_election_of_the_leader` and
  `close_waits_for_an_api_outage_that_begins_right_after_the_nodes_start` in crates/server/tests/simulated/close_delay.rs.
- **Another test changed.** The expected failure of N21 assumed that four submissions cause a snapshot, which this change made false for
  1 of 12 seeds. It now submits until the snapshot exists.
