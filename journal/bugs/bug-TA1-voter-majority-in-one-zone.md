# TA1: Added nodes give one zone a majority of the voters

**Found by.** A model, as tester.

**Promise.** CORE-10: rounds continue when one of three or more zones is lost. docs/guarantees.md adds "if each zone has enough nodes",
without a number.

**Symptom.** Three nodes in three zones survive the loss of any zone. After two nodes are added to zone a, the voters are in a, b, c, a and
a, and the status lists no problem. The loss of zone a then stops the ledger, although every stripe keeps two replicas. By reading, zones of
3, 2 and 1 nodes reach the same state when one node of the second fails.

**Cause.** `choose_voters` in `crates/ledger/src/nodes.rs` takes five voters whenever five nodes are eligible, even if three must then share
a zone and three voters in distinct zones are available.

**Script.** `tests/known_bugs/nodes/added_nodes_put_voter_majority_in_one_zone.py`.

**Fix.** From feature level 4 on, three voters in distinct zones replace five with a majority in one zone. The upgrade applies that too.

**Tests.** Case TA1. In crates/ledger/tests/ledger/placement.rs, `three_voters_are_chosen_if_five_would_give_one_of_three_zones_a_majority`
and the test after it.

**Cost.** Such a cluster's ledger survives one failed voter instead of two. Two failures in different zones already block its stripes.
