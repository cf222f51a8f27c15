# V13: rounds stopped beside a node of 0.1.0 if the leader accepted no connections

- **Found by** a model, as tester of suspected losses. It was known as N6.
- **Symptom.** `site submit` made no progress for 40 s.
- **Cause.** Release 0.1.0 lacks the link check, so it counted as not linked, and no voter's links sufficed.
- **Fix.** Its 404 counts as a link if the checking node is known to accept connections.
- **Test.** `leader_that_accepts_no_connections_is_replaced_beside_nodes_without_the_link_check` in
  crates/server/tests/simulated/links.rs.
