# P2x: training converged near the largest site's optimum

**Found by.** A model, as tester of the fixes of the private step.

**Symptom.** It reached -0.87 instead of the pooled -0.23. The fix of DP19 introduced it.

**Cause.** Each site divided its rate by its own gradient's norm.

**Fix.** The rate no longer rises as that norm falls; see bug-DP19-rate-grows-with-patients.md. The script then gave -0.41 for -0.25: sites
whose greatest norms differ still have different rates.

**Test.** python/tests/test_private_rates.py: `test_rate_does_not_rise_near_the_optimum_of_the_larger_site`. The tester's script is not
kept, because with its rounds of 2 s the result on a loaded machine depends on which site is late.
