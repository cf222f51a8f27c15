# D4: The node with the smallest disk never freed it

Found by a model, as tester of disks and membership. It kept released weights and 0 free bytes after an unpin.

**Cause.** Its weights took the space in which it would have logged the release.

**Fix.** Weights leave a quarter of `reserved_disk_bytes` to the ledger. A node that 0.3.0 has already filled still
needs free space or an empty data directory.

**Test.** `full_disks::node_with_the_smallest_disk_keeps_space_for_its_ledger_and_recovers_after_an_unpin`.

A node that 0.3.0 filled was fixed later as D4b: `tests/known_bugs/nodes/node_filled_by_previous_release_stays_full.py`.
