# D4b: A node that 0.3.0 had filled stayed full

Found by a model, as tester. It deleted nothing after the upgrade and an unpin.

**Cause.** It had no space for the ledger entries that released its weights.

**Fix.** While its ledger waits for space, a node asks a current node which of its blobs are released, through a new
peer method, and deletes them.

**Test.** `full_disks::node_without_space_for_its_ledger_deletes_what_the_other_nodes_have_released`.
