# T20: every load erased an adapter on a local tensor

**Found by.** A model, as tester of a site's own PyTorch loop.

**Symptom.** The head never learned.

**Cause.** A load zeroes B, and no version returns a local tensor's product.

**Fix.** Such an adapter is refused like one on a frozen tensor, and the error names `modules_to_save`, which works.

**Test.** tests/known_bugs: case T20.
