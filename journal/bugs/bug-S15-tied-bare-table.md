# S15: a bare table that is also the output layer was sent whole

- **Found by** a model, in the review of documented limits.
- **Symptom.** Rare words' rows were published.
- **Cause.** Every row had a gradient, so it was taken for a dense matrix.
- **Fix.** Autograd's graph shows the lookup, and `submit` raises an error.
- **Test.** `test_tensor_whose_rows_have_unknown_records_is_an_error`.
- **Limits.** Still open: a dominant patient, templates, rare labels and membership inference.
  tests/known_bugs/training/dominant_patient_passes_floors.py shows the first, and is expected to fail.
- **Options for a dominant patient.** A limit on one identifier's share of the rows was evaluated on that script's model, with
  five seeds. The recovered cosine is 0.97 to 0.99 at a share of a half, 0.83 to 0.94 at a quarter, up to 0.80 at an eighth and up
  to 0.49 at a 32nd. No limit that real cohorts meet closes the leak, and any limit would withhold a corpus under one identifier.
  Only a bound on each patient's gradient does, which changes the site's training: that is `differential` mode.
