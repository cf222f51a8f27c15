# A11: A lagging node answered 410 for the latest weights

Found by a model, as tester of the HTTP API. Clients do not retry that answer. H3 is the same bug.

**Cause.** The node decided on its own copy of the ledger.

**Fix.** It answers 410 only after a read barrier.

**Test.** `damaged_stores::lagging_node_does_not_report_the_latest_weights_as_released`.
