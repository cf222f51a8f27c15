# ZC2: A slow sync beside a full node released old versions

**Found by.** A model, as tester.

**Symptom.** One sync of 12 s, while another replica was full, released history (CORE-10, OPS-12).

**Cause.** The leader dropped the disk sample of a node with a stalled write, as if it would never store anything again.

**Fix.** The sample counts until the ledger marks the node as failed, even if the node has not applied the latest entries.

**Cost.** Beside a full replica, a hung one delays submissions for `replace_node_after`. A node that is down still causes a release at once.

**Test.** `full_disks::stalled_write_beside_a_full_node_releases_no_history`, and case ZC2.
