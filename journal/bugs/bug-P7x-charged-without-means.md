# P7x: evaluations of new patients were charged but not reported

**Found by.** A model, as tester of the fixes of the private step.

**Symptom.** In a second campaign, 100 new patients gave 2 to 4 of 24 means. The fix of DP6 introduced it.

**Cause.** A small cohort was taken for an exhausted one.

**Fix.** The test for remaining budgets also uses the sum of all metrics' counts.

**Test.** Case P7x of tests/known_bugs.
