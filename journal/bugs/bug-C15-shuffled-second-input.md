# C15: a shuffled image counted as many patients

- **Found by** a model, as tester of clinics.
- **Symptom.** One image was published with a cosine of 1.0.
- **Cause.** Every input of a row was credited to the row's identifier.
- **Fix.** A row whose values first came with other records counts as mixed with them.
- **Test.** `test_input_that_recurs_with_other_identifiers_counts_once`.
- **Limits.** Augmented rows are not recognized, and a restart forgets the rows.
- **Cost.** It adds work to training steps, which was not measured.
