# T28: gradients that crossed a round's end were never counted

- **Found by** a model, as tester of training.
- **Symptom.** 1,920 tokens were sent, and 2,560 applied.
- **Cause.** A load reset the counts and kept `.grad`.
- **Fix.** The accumulated tokens survive the load, and count if a step applies them.
- **Test.** `test_gradient_that_crosses_a_load_counts_in_the_round_that_applies_it`.
- **Costs and limits.** Their records do not count for the floors.
