# QA5: Segments released during a read-only period were never deleted

Found by a model, as tester. The node stayed full until its restart.

**Cause.** The store forgot a segment whose deletion had failed.

**Fix.** It repeats the deletion.

**Test.** `store::failed_deletion_of_a_segment_is_repeated`.
