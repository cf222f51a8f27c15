# C7: a late step slept through shortened rounds

**Found by.** A model, as tester of small clinics.

**Symptom.** After rounds went from 15 s to 5 s, a step that was just late was refused as `stale_base`.

**Cause.** It waited for the period of its own round.

**Fix.** It waits for the next release time that C6's thread has seen.

**Test.** `test_late_step_is_released_before_the_deadline_of_a_shortened_round` in python/tests/test_private_release.py.
