# S17b: discarded gradient with flat master weights

**Found by.** A model, as tester.

**Symptom.** S17b: with flattened master weights, batches whose gradients the loop discards are counted.

**Cause.** Gradient norms were compared tensor by tensor, and a flat tensor has one norm.

**Fix.** The flat gradient's non-zero elements are split by those of the model's gradients. That waits for the device and copies
the gradient to the host in each step; it was not timed. FSDP and manual sums still count a discarded gradient. For
another order than `model.parameters()`, see [S17c](bug-S17c-discarded-gradient-with-reordered-master-weights.md).

**Test.** `test_flat_master_weights_count_a_cleared_gradient_only_if_it_was_summed`.
