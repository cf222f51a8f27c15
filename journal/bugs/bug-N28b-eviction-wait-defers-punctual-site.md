# N28b: The wait for an eviction deferred a punctual site

Found by a model, as tester. Stalled uploads reserved the free space shortly before the deadline.

**Cause.** The wait did not count as a delay of the cluster.

**Fix.** It counts for up to 12 s if the refused site has no pending submission itself. Cost: on disks without space for
one more submission, a stalled upload can delay the close.

**Test.** `disk_reservations::close_waits_for_a_punctual_site_until_a_stalled_upload_is_evicted`.
