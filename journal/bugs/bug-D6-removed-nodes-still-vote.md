# D6: removed nodes left the status while they still voted

- **Found by** two models, as testers of disks and membership (D6) and of client histories (H8).
- **Symptom.** Three of five machines were replaced as the operator guide says, while one new node was down. The old nodes left
  `moefed status` within seconds. Stopping and erasing them destroyed the quorum, and an acknowledged round with it.
- **Cause.** The ledger drops a removed node once it holds no stripe, and the status listed the ledger's nodes with their desired
  roles. Raft changed no voter at all while one desired voter was silent.
- **Fix.** `list_nodes` adds the nodes that Raft's committed membership still contains. The status, the heartbeats, the link checks,
  the refusal of certificates and the rise of the feature level all use it. The status shows the committed roles, and a problem names
  the nodes that must keep running. `choose_target_voters` lets a current voter substitute for each silent desired voter, so the other
  changes proceed, and a shrink from five voters to three no longer keeps one that is down. No ledger rule changed.
- **Tests.** `removed_voters_stay_listed_until_their_votes_have_moved` and `shrinking_to_three_voters_keeps_no_voter_that_is_down`
  in crates/server/tests/simulated/membership.rs.
- **Cost.** While a desired voter is down, one removal can last until it returns or `replace_node_after` has passed.
