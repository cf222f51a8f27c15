# W9e: compiled root layers publish image

**Found by.** A model, in the review of documented limits.

**Symptom.** As W9d, if the root or a module with several inputs calls the compiled layers.

**Cause.** Neither a graph nor an enclosing module's input identifies the image.

**Fix.** The layer's own input changes with the first layer's weights, so its values cannot tell an image from a constant. A branch
with equal input rows and no graph now takes the values that earlier branches of the batch received. It drops that assumption once
those branches have had distinct rows while its own are still equal.

**Test.** `test_image_that_fills_one_patients_batch_counts_once_in_compiled_layers_of_the_root` in python/tests/test_replays.py.

**Cost.** A compiled layer that reads a constant is withheld while an earlier branch has had only blanks and such an image.
