# W9b: an image that filled a batch passed as a constant input

- **Found by** a model, as tester.
- **Symptom.** With zero-filled missing images, the one real image was published if its patient had every row of a batch.
- **Cause.** Placeholders were decided within each call, where equal rows look constant.
- **Fix.** A non-zero value that fills a call is constant only once two records have had it. Until then, each distinct value
  counts as one record.
- **Test.** `test_image_that_fills_one_patients_batch_is_no_constant_input`.
- **Costs and limits.** Only inputs without a gradient are compared, because a trained activation differs in every step. For a
  later layer of the encoder, see [W9c](bug-W9c-later-encoder-layer-publishes-image.md).
