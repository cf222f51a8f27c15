# A4: One site's downloads filled the disks

Found by a model, as tester of the HTTP API. Other sites got 507, and version 0 was released.

**Cause.** Each requested precision was stored, without a limit, until its stripe changed.

**Fix.** The store keeps 8 variants of the same weights, counts them as free space, and deletes them when space is low.

**Test.** `full_disks::cached_downloads_are_bounded_and_yield_to_submissions`.
