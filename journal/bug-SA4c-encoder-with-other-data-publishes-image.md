# SA4c: encoder with other data publishes image

**Found by.** A model, in the review of documented limits.

**Symptom.** As SA4b, if the module that calls the image's layers also receives data in every row.

**Cause.** Nothing shows which of the module's inputs reach a layer.

**Open.** The rule of SA4b was tried on this case and does not cover it. Autograd's graph has no node for an input without a
gradient, so it cannot tell added data from a dropout mask. Inheriting any input's placeholders would withhold the layers of the
other input, as in SF3.

**Test.** `test_placeholders_stay_placeholders_in_an_encoder_with_two_inputs[features-1-1]`, expected to fail.
