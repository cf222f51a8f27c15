# SG3: an encoder whose input is named `masked_images` publishes a layer that one image trained

**Found by** a tester (a model).

**Symptom.** As in SA4, but missing images are -1 after normalization, and the encoder's argument is named `masked_images`. Its first layer is
withheld with "1 of 64 records", and its second is published. A plain inversion had cosine 0.43 with the image for one initialization, and
0.04 for the script's. Before the fix of SF3, both layers were withheld.

**Broken promise.** docs/floors.md: "A placeholder in an encoder's only input is one for all of its layers."

**Cause.** `PlaceholderFilter.observe_enclosing_call` in `row_contents.py` takes any input with `mask` in its name for a mask, whatever its values.

**Script.** tests/known_bugs/training/input_named_masked_publishes_image.py

**Fix.** A mask must also have only the values 0 and 1.

**Test.** Case SG3 of tests/known_bugs.
