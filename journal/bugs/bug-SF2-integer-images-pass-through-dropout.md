# SF2: an encoder with dropout that receives uint8 images publishes the one real image

**Found by** a tester (a model).

**Symptom.** As in SA4, but the encoder receives `uint8` images and scales them itself. Its first layer is withheld with "1 of 64 records", and
its second is published. A plain inversion of that delta has cosine 0.42 with the one real image.

**Broken promise.** docs/floors.md: "A placeholder in an encoder's only input is one for all of its layers."

**Cause.** `PlaceholderFilter.observe_enclosing_call` in `row_contents.py` uses `_has_rows`, which accepts only floating-point tensors.

**Script.** tests/known_bugs/training/integer_images_pass_through_dropout.py

**Fix.** Inputs of 8 and 16 bits are examined like floating-point ones. Wider integers are indexes, and are not.

**Test.** `test_integer_placeholders_stay_placeholders_after_dropout` in python/tests/test_replays.py.
