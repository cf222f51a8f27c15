# C5: a batch with zeroed gradients counted

- **Found by** a model, as tester of clinics.
- **Symptom.** 1,024 tokens were counted and 2 applied.
- **Cause.** A step looked for cleared gradients only if they were `None`.
- **Fix.** Each step checks the gradients' values.
- **Test.** `test_step_with_zeroed_gradients_counts_nothing`.
- **Cost.** It adds work to training steps, which was not measured.
