# XB12: a private site sleeps through the rounds after an early close

- **Found by:** A model, as tester.
- **Promise:** PRIV-12: `submit` waits until a fixed time before the deadline. CORE-09: a punctual site counts.
- **Symptom:** The operator shortens the rounds from 30 s to 6 s and closes the open one. The site waits for the original deadline, misses
  four rounds, and its charged step is refused as `stale_base`. By the code, two closes within a period have the same effect.
- **Cause:** `OverrunTracker` in python/moefed/torch/loop/private/release.py sends its first query at the release time. The fix of C7 covers
  only a step that has overrun.
- **Script:** tests/known_bugs/privacy/early_close_makes_step_stale.py.
- **Tried:** A tracker that polls from the planning of the upload, and follows an earlier deadline. The case then passes, with a deferred
  step. It was not kept, because it breaks PRIV-03 in ordinary rounds: the upload is planned after the census, so the first query shows
  when that pass ended. A check at the release time could only refund the charge, which PRIV-06 forbids.
- **Not tried:** One long poll for the next version, started before the first pass, whose answer moves the release time.
