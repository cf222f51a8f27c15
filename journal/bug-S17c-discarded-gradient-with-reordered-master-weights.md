# S17c: discarded gradient with reordered master weights (open)

**Found by.** A model, as tester.

**Symptom.** S17c: with flat master weights that have the matrices before the biases, discarded gradients are counted.

**Cause, by reading.** `_split_flat_copies` in `gradients.py` assumes the order of `model.parameters()`. 2,048 tokens are sent for 1,024
applied.

**Fix.** There was no time to try one.

**Test.** Case S17c of tests/known_bugs, expected to fail.
