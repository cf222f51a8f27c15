# W5: an average of trials counted only the last one

- **Found by** a model, as tester of the floors' change.
- **Symptom.** A model soup of four folds had the tokens of one.
- **Cause.** Each return to the base erased the counts.
- **Fix.** Assigned weights are fitted to the samples of up to 64 trials, and those with enough weight count again.
- **Test.** `test_weights_of_selected_trials_have_the_counts_of_those_trials`.
- **Costs and limits.** The fit must be within 1%, which half precision may miss.

For over 64 trials, see [W5b](bug-W5b-average-of-many-folds-is-undercounted.md), and for bfloat16, [W5c](bug-W5c-half-precision-average-is-undercounted.md).
