# V11: a removed node's certificate was accepted

- **Found by** a model, as tester of suspected losses. It was known as N10.
- **Symptom.** A node with an empty disk, or with a lost `remove-node` record, answered that certificate on its peer port.
- **Cause.** The names of removed nodes were only in the archived actions.
- **Fix.** From feature level 4 on, the ledger's state keeps them. Provisioning also writes the names that were deleted from the
  description to `removed-nodes.txt`, which a node reads at its start. An empty node without that file still cannot know them.
- **Test.** Case V11 of tests/known_bugs.
- **Cost.** A new file in each `nodes/NAME/`.
