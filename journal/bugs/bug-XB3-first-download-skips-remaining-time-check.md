# XB3: a site starts a nearly closed round after a long first download

- **Found by:** A model, as tester.
- **Promise:** docs/python.md: a site that is ready with under a quarter of a round left waits for the next one. PRIV-03: upload times are
  covered if the passes fit a round.
- **Symptom:** The first download outlasts its round, and ends with 8% of the next one left. The loop yields that round. Passes that fit a
  round overrun the release time, and the step is deferred.
- **Cause:** `_load_next_version` in python/moefed/torch/loop/session.py tests `is_ending` once. If the round has already closed,
  `wait_for_deadline` returns at once, and the latest version is loaded without a test of its round.
- **Script:** tests/known_bugs/privacy/first_download_skips_remaining_time_check.py.
- **Fix:** After skipping a closed round, `_skip_ending_round` tests the open one too.
- **Test:** Case XB3.
- **Limit:** It tests twice at most, so that a site whose gate alone takes a round to download still takes part.
