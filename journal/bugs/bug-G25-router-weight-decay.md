# G25: weight decay disabled the router's protection

- **Found by** a model, as tester of the clients.
- **Symptom.** The sum of the sent rows gave one patient's features.
- **Cause.** The decay hid the rows' cancellation from the client.
- **Fix.** In a layer with a withheld expert, the PyTorch client estimates that decay and removes it first.
- **Test.** `test_sum_of_router_rows_does_not_reveal_the_patient_of_an_unsent_expert`.
- **Limits.** For NumPy and the command line, see [G25b](bug-G25b-numpy-weight-decay.md).
  The estimate needs the base, which a later sync removes from the cache.
  An input's hash and noise follow from its screened deltas, so a fix must store the estimate, or a repetition would get another id and other noise.
