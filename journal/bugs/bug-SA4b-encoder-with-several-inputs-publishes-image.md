# SA4b: encoder with several inputs publishes image

**Found by.** A model, in the review of documented limits.

**Symptom.** An encoder with dropout receives zero-filled images and a second view, a flag or a constant. Its second layer counts
22 records for one image.

**Cause.** Only an encoder with one input passed its placeholders to its layers.

**Fix.** A row that is a placeholder in every input is one for all layers. An encoder that also receives a list of strings or
another object is excluded, since that may hold the row's data.

**Costs and limits.** One comparison of each input for each branch that needs records, not timed. SA4c remains.

**Test.** `test_placeholders_stay_placeholders_in_an_encoder_with_two_inputs`.
