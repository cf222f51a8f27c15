# T10b: revert manual momentum false stale copy (open)

**Found by.** A model, as tester.

**Symptom.** T10b: after a revert, a site that applies momentum manually is refused as an outdated copy, on every restart.

**Cause, by reading.** `has_only_descended` in `write_sources.py` accepts only changes against the gradient's sign, so `_find_reversal`
takes retraining for a return to a discarded version.

**Fix.** There was no time to try one.

**Test.** Case T10b of tests/known_bugs, expected to fail.
