# S17c: discarded gradient with reordered master weights

**Found by.** A model, as tester.

**Symptom.** S17c: with flat master weights that have the matrices before the biases, discarded gradients are counted.

**Cause.** `_split_flat_copies` in `gradients.py` assumes the order of `model.parameters()`. 2,048 tokens are sent for 1,024
applied.

**Fix.** If flat gradients have as many non-zero elements as the model's and their slices do not match, the 1,024 largest
magnitudes of both are compared, up to one factor. That is independent of the order.

**Costs and limits.** In one run with 8 million parameters on the CPU, such a step took 0.5 s instead of 0.18 s. FSDP, manual
sums, and a reordered flat gradient that is rescaled in half precision still count a discarded gradient.

**Test.** `test_flat_master_weights_count_a_cleared_gradient_only_if_it_was_summed`, and case S17c of tests/known_bugs.
