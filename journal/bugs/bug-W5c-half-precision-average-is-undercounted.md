# W5c: half precision average is undercounted

**Found by.** A model, as tester.

**Symptom.** W5c: in bfloat16, the average of several models that were trained from the base has the tokens of the last one only.

**Cause.** Rounding the average to bfloat16 exceeded the fit's tolerance of 1%.

**Fix.** Each element may also differ by its dtype's rounding error. A change that is more than half rounding error is still not
taken for an average, because counting too many records would weaken the floors.

**Test.** `test_average_in_bfloat16_has_the_counts_of_its_trials`.
