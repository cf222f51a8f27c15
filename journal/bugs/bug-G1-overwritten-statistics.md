# G1: passes without gradients published one patient's features

- **Found by** a model, as tester of the clients.
- **Symptom.** After Monte Carlo dropout, the running mean was that patient's features.
- **Cause.** A statistic took the records that trained its module.
- **Fix.** Every pass in training mode is tracked, and a statistic is withheld if one record has over a quarter of its weight.
- **Test.** `test_statistic_that_one_patient_overwrote_is_withheld`.
- **Limits.** `update_bn` needs `add_records` for its batches.
- **Cost.** It adds work to training steps, which was not measured.
