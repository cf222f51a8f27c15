# W9: one patient's image passed as a constant input

- **Found by** a model, as tester of the floors' change.
- **Symptom.** The image was published if it filled most rows of a batch, and zeros the others.
- **Cause.** Both were placeholders, so all records counted.
- **Fix.** A call with zero and non-zero rows shows that the input is not constant.
- **Test.** `test_majority_image_among_zeros_is_no_constant_input`.

For an image in every row of a batch, see [W9b](bug-W9b-whole-batch-image-passes-as-placeholder.md).
