# D12: A repeated submit sent only 100 lost chunks

Found by a model, as tester of disks and membership. It reported success, and the round stayed blocked. H11 is the same
bug.

**Cause.** `lost_stripes` came from the nodes' bounded reports.

**Fix.** While any chunk is lost, the node asks the replicas about the whole submission. Old clients benefit too.

**Test.** `damaged_stores::site_is_told_all_of_its_lost_chunks`.
