# P4x: test patients got the validation patients' mean

**Found by.** A model, as tester of the fixes of the private step.

**Symptom.** It happened after a metric was omitted as NaN. The fix of DP13 introduced it.

**Cause.** The check for a repetition missed an evaluation with an omitted metric.

**Fix.** An evaluation whose names match the report of another one returns `None`.

**Test.** Case P4x of tests/known_bugs.
