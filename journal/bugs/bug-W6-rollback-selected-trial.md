# W6: a selected trial had no records

- **Found by** a model, as tester of the floors' change.
- **Symptom.** A site that loaded the 15th of 16 trials sent nothing.
- **Cause.** The latest snapshot of the records was from before that trial.
- **Fix.** Each of a round's first 64 rollbacks takes a snapshot, and restarts their intervals.
- **Test.** `test_weights_of_selected_trials_have_the_counts_of_those_trials`.

For a trial after the 64th, see [W6b](bug-W6b-late-selected-trial-has-no-records.md).
