# K6b: Slow uploads released old versions

Found by a model, as tester. One site fed four uploads slowly, and history was released on mostly free disks.

**Cause.** After 12 s every reservation counted as used space.

**Fix.** That rule is gone. A site reserves against others for one submission, and further sites are admitted up to what
a release would free. Cost: if the space is then really used, chunks get 507 and are sent again after the release.

**Test.** `disk_reservations::slow_uploads_of_several_sites_cost_no_history` and
`site_reserves_space_for_only_one_of_its_pending_submissions`.
