# QA7: A node in a crash loop was never replaced

Found by a model, as tester. It exited at each first write, and kept its stripes.

**Cause.** Each process answered a heartbeat, which reset the node's downtime.

**Fix.** Only a process that has caught up and written its log resets it, or ends a failure.

**Test.** `damaged_stores::node_that_restarts_without_completing_a_write_is_replaced`.
