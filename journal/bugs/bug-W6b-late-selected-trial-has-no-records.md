# W6b: late selected trial has no records

**Found by.** A model, as tester.

**Symptom.** W6b: a site that submits a trial after a round's 64th has too few records, and withholds experts.

**Cause.** Only the first 64 trials had a snapshot of their records.

**Fix.** Each later trial has a snapshot of its last step, until those take 256 MiB.

**Costs and limits.** A trial beyond that bound, or an intermediate step of a late trial, may have too few records, and never too
many.

**Test.** `test_weights_of_selected_trials_have_the_counts_of_those_trials`, and case W6b of tests/known_bugs.
