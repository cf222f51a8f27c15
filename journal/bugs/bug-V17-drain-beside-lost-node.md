# V17: a drain beside a lost node left a healthy node unready

- **Found by** a model, as tester of suspected losses. It was known as N17, and guarantees.md excluded it.
- **Symptom.** One of seven nodes crashed and four were drained. A healthy learner stayed "catching up".
- **Cause.** The lost node was among the three desired voters, and Raft changed no voter until all of them responded.
- **Fix.** That of [D6](bug-D6-removed-nodes-still-vote.md): a drained node substitutes for the lost one, and the learner is promoted.
  With fewer than three nodes in service, that drained node has to keep its vote, and the status says so.
- **Test.** `drain_beside_a_lost_node_promotes_the_surviving_learner` in crates/server/tests/simulated/membership.rs.
