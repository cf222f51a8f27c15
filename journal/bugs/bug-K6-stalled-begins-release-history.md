# K6: Begins without uploads released old versions

Found by a model, as tester of the core. The disks were 72% free.

**Cause.** Reservations were evicted only after all history.

**Fix.** Stalled submissions are evicted first. Cost: another site waits up to 12 s. A site that keeps renewing or
slowly feeding its reservations can still cause a release.

**Test.** `full_disks::begins_without_uploads_are_evicted_and_cost_no_history`.

The case of slow uploads was fixed later as K6b: `tests/known_bugs/nodes/slow_uploads_release_history.py`.
