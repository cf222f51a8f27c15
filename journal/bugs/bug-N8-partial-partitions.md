# N8: a partial partition can stop the rounds

- **Found by** a model, in the review of documented limits.
- **Symptom.** With eight nodes, and each voter linked to one of three learners, no submission was acknowledged in 30 s. The
  voters and a majority of each stripe were connected. Other partitions exceed the promised 5 s: see
  [stuck-states.md](../stuck-states.md).
- **Cause.** The leader needs its own link to a majority of every stripe, and no node relays.
- **Still open.** No choice of leader helps: two learners get no ledger entries from any voter that could lead, and their stripes cannot
  move without a majority. A fix must relay the log, the heartbeats and the forwarded requests through a third node, which then speaks
  for a sender whose certificate the recipient cannot check. That is a new part of the peer protocol, and was not attempted. The
  status told the operator only to start these nodes; it now also names their links.
- **Test.** tests/known_bugs/recovery/no_voter_reaches_every_stripe.py is expected to fail.
