# W9e: compiled root layers publish image

**Found by.** A model, in the review of documented limits.

**Symptom.** As W9d, if the root or a module with several inputs calls the compiled layers.

**Cause.** Neither a graph nor an enclosing module's input identifies the image.

**Open.** The rule of W9d was tried on this case and does not cover it. The layer's own input changes with the first layer's
weights, so its values cannot tell an image from a constant.

**Test.** `test_image_that_fills_one_patients_batch_counts_once_in_compiled_layers_of_the_root`, expected to fail.
