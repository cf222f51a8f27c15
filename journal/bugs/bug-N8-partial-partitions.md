# N8: a partial partition can stop the rounds

- **Found by** a model, in the review of documented limits.
- **Symptom.** With eight nodes, and each voter linked to one of three learners, no submission was acknowledged in 30 s. The
  voters and a majority of each stripe were connected. Other partitions exceed the promised 5 s: see
  [stuck-states.md](../stuck-states.md).
- **Cause.** The leader needs its own link to a majority of every stripe, and no node relays.
- **Fixed** by [substitutes](../substitutes.md): the leader substitutes the replicas that it cannot reach. It still needs a link to one.
- **Test.** `test_rounds_continue_if_no_voter_reaches_every_stripe`.
