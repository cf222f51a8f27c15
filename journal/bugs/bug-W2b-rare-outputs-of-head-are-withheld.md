# W2b: rare outputs of head are withheld (open)

**Found by.** A model, as tester.

**Symptom.** W2b: a multi-label head within a tenth of an embedding's size loses the training of its rare outputs.

**Cause, by reading.** The fix of W2 does not cover this trigger; see bug-W2-multi-label-head.md.

**Fix.** None was tried. By shapes and gradients, such a head cannot be distinguished from a sigmoid decoder of a bag of words, whose
rare rows must be withheld.

**Test.** Case W2b of tests/known_bugs, expected to fail.
