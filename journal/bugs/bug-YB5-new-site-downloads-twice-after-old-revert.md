# YB5: a new site downloads the model twice after an old revert

- **Found by:** A model, as tester.
- **Promise:** CORE-09 and docs/python.md: a site on a slow downlink updates only the experts that fit a round, and takes part.
- **Symptom:** A site joins after a revert, and its first download takes four rounds. It then downloads every changed expert again, and
  starts after 28 s instead of 16 s, three rounds later. By the code, so does each slow site at its upgrade, if the study has ever had a
  revert or a restore.
- **Cause:** `fetch_reverted_experts` in python/moefed/torch/loop/working_set.py starts with a `republished_version` of 0, and treats every
  outdated expert as reverted, even if its cached version is later than the revert.
- **Script:** tests/known_bugs/privacy/new_site_downloads_twice_after_old_revert.py.
- **Fix:** A site whose cache holds no expert records the latest revert as handled, before its first download.
- **Test:** Case YB5.
- **Cost and limit:** One more query before that download. The cache stores no version for an expert, so one that the loop did not fill,
  as after an upgrade or a separate sync, may precede the revert, and its outdated experts are still downloaded once.
