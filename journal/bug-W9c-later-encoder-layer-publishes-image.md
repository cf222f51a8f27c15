# W9c: later encoder layer publishes image (open)

**Found by.** A model, as tester.

**Symptom.** W9c: the second layer of the site's own encoder class publishes the one real image, if it fills a batch.

**Cause, by reading.** `PlaceholderFilter` in `row_contents.py` tracks the owner of a uniform input only if it needs no gradient, so the
second layer's input is taken for constant. The image is recovered with cosine 1.000.

**Fix.** There was no time to try one.

**Test.** Case W9c of tests/known_bugs, expected to fail.
