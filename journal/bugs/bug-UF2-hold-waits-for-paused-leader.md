# UF2: a hold waited for a paused leader

- **Found by** a model, as tester.
- **Symptom.** With the leader paused, a hold that was requested at a follower got 503 after 6 s, long after the election of a successor.
- **Cause.** The follower asked one leader once. Unlike a proposal, the request neither followed a change of leader nor waited for an election.
- **Fix.** It does both, for up to three leaders.
- **Test.** `hold_at_a_follower_is_granted_by_the_successor_of_a_paused_leader` in crates/server/tests/simulated/holds.rs.
- **Cost.** A node that has just lost its leader refuses a hold about 0.8 s later.
