# T31: a router that one patient trained was published

- **Found by** a model, as tester of training.
- **Symptom.** Its delta had a cosine of 1.0 with that patient's features.
- **Cause.** A parameter took the records of its expert or module, also of steps that did not train it. Carried rounds had the
  same fault.
- **Fix.** Each parameter needs 64 records in its own steps. A round's records count only for the carried tensors that it changed.
- **Test.** `test_parameter_that_is_unfrozen_for_one_patient_is_withheld`,
  `test_carried_tensor_is_not_released_by_a_round_that_froze_it`.
- **Limits.** This bound counts whole batches, not the records of each router row.
- **Cost.** It adds work to training steps, which was not measured.
