# QC5: dashboard keeps previous study (open)

**Found by.** A model, as tester.

**Symptom.** A dashboard that is offline during a change of study compares the new study's metrics with the previous study's.

**Cause, by reading.** `fetchEvaluations` and `cache` (crates/server/src/dashboard/assets/sources.js) are discarded only at sign-out.

**Fix.** There was no time to try one.

**Test.** Case QC5 of tests/known_bugs, expected to fail.
