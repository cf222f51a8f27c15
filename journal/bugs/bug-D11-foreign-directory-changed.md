# D11: Another node's data directory was changed before it was refused

Found by a model, as tester of disks and membership. Footers were appended to its segments.

**Cause.** The store opened before the ledger checked the owner.

**Fix.** The store is only locked until the ledger has opened.

**Test.** `damaged_stores::data_directory_of_another_node_stays_unchanged`.
