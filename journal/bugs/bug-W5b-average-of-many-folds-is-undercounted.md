# W5b: average of many folds is undercounted

**Found by.** A model, as tester.

**Symptom.** W5b: the average of more than 64 models that were trained from the base is submitted with too few tokens.

**Cause.** Only 64 trials were kept for the fit of an average.

**Fix.** All later trials are combined into one, with the mean of their samples and the sum of their counts. That needs constant
memory.

**Costs and limits.** An average in which the trials after the 64th have unequal weights is still not recognized.

**Test.** `test_weights_of_selected_trials_have_the_counts_of_those_trials`, and case W5b of tests/known_bugs.
