# I10: a removed node that still voted lost its name in the status

- **Found by** a model, as tester of the fix of D6.
- **Symptom.** The status showed its peer address, so by name it was no longer listed.
- **Cause.** The name came from `node.toml`, which lacks the nodes that were added since the start.
- **Fix.** From feature level 4 on, the ledger keeps the description of a removed node. Below it, the node reads it from the
  `add-node` action.
- **Test.** `removed_voter_that_no_other_configuration_lists_keeps_its_name` in crates/server/tests/simulated/membership.rs, at
  level 4.
