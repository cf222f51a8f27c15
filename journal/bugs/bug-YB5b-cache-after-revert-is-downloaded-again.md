# YB5b: A cache that the loop did not fill is downloaded again after an old revert (open)

- **Found by** a model, while fixing YB5.
- **Symptom.** After an upgrade or a separate sync in a study that has had a revert, a site downloads every outdated expert before its next
  round, even those that it cached after the revert. That happens once.
- **Cause.** The cache stores no version for an expert, so `fetch_reverted_experts` cannot tell it from a reverted one.
- **Still open.** No fix was attempted: a version in new caches would not help those of earlier releases, and to assume that they follow the
  revert would train on reverted weights.
- **Test.** `test_experts_that_were_cached_after_a_revert_are_not_downloaded_again` in python/tests/test_working_set.py is expected to fail.
