# B9: One bad sector kept a node from starting

Found by a model, as tester of the fixes for disk space. After a power loss the ledger stayed down.

**Cause.** The first fix of K8 failed the start on any read error.

**Fix.** The node starts with the readable records, and keeps the segment.

**Test.** `damaged_stores::read_errors_at_the_start_lose_nothing`.
