# O17: a restore reopens a finished study

- **Found by:** A model, as tester of operations.
- **Symptom:** Submissions were accepted again, without a message.
- **Cause:** A finish was not among the repeated actions.
- **Fix:** A finish is repeated, and so is the resumption of a finished study.
- **Test:** `operator_history::restore_repeats_the_finish_and_the_resumption_of_a_study` (end to end).
- **Cost and limits:** Feature level 4.
