# C6: a slow site paid for steps that were refused

**Found by.** A model, as tester of small clinics.

**Symptom.** Three of three late steps were charged and refused as `stale_base`.

**Cause.** The charge preceded a wait that ignored `max_staleness`.

**Fix.** From the release time on, a thread follows the rounds at a fixed interval. A step that no round would accept is
discarded uncharged. One with a census is charged, because the release time followed from it, and its counts are kept.
The script's three steps now cost epsilon 1.24 instead of 1.64.

**Test.** `test_step_that_is_too_late_for_a_deferral_is_not_charged` in python/tests/test_private_release.py.
