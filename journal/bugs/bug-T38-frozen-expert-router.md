# T38: router rows revealed the patient of a frozen expert

- **Found by** a model, as tester of training.
- **Symptom.** Their sum had a cosine of 0.999993 with that patient. It is now 0.21, as in the control.
- **Cause.** A frozen expert had no record count, so the rows were not protected.
- **Fix.** Passes through frozen experts are counted for their router.
- **Test.** `test_sum_of_router_rows_does_not_reveal_the_patient_of_an_unsent_expert`.
