# B1: The ledger's share blocked an acknowledged round

Found by a model, as tester of the fixes for disk space. With less than a quarter of `reserved_disk_bytes` free, a small
round never published.

**Cause.** The fix of D4 had no exception.

**Fix.** After 6 s, a publication may use half of the free space. Otherwise the status names the missing bytes.

**Test.** `full_disks::blocked_publication_may_use_half_of_the_space_of_the_ledger`.
