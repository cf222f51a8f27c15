# K4: a reduction from five voters to three kept a node that was down

- **Found by** a model, as tester of the cluster.
- **Symptom.** After a drain beside a node that was down, one restart stopped the ledger, with four of five nodes running.
- **Cause.** The desired voters ignore a node's silence until `replace_node_after`, and Raft needed only a majority of them to
  respond.
- **Fix.** That of [D6](bug-D6-removed-nodes-still-vote.md): a responding voter substitutes for the silent one.
- **Test.** `shrinking_to_three_voters_keeps_no_voter_that_is_down` in crates/server/tests/simulated/membership.rs.
