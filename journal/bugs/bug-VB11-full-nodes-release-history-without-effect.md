# VB11: History is released for full nodes although submissions stay refused

**Found by.** A model, as tester.

**Promise.** CORE-17, OPS-12, and docs/runbooks.md: nothing is released unless that ends the shortage.

**Symptom.** Zone a has two nodes, and zones b and c one each. Other files fill one node of zone a and that of zone b. Versions 4 and 7 are
released, but only 17 of the first node's 33 stripes move, so every submission still gets 507. With the node of zone c full too, the same
versions are released although no move can help.

**Cause.** `choose_move` in `crates/ledger/src/planner.rs` tries only the first full replica of a stripe. If its zone has no target,
`record_blocked_replacement` records no deficit, so `free_space_for_replacements` in `crates/server/src/controller/placement_space.rs`
counts the stripe as unblocked. It never checks that each stripe ends with a majority that has space.

**Script.** `tests/known_bugs/nodes/full_nodes_release_history_without_effect.py`.

**Fix.** `choose_move` prefers a full replica that has a target in a suitable zone. If the full replicas without a target leave some stripe
without a majority, the plan reports no deficit, so no history is released, unless the replacement of a failed node is blocked too.

**Cost.** None.
