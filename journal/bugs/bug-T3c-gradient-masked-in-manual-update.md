# T3c: gradient masked in manual update

**Found by.** A model, in the review of documented limits.

**Symptom.** A fused expert whose `.grad` a manual update zeroes keeps its tokens, and weight decay gives it a delta to send.

**Cause.** No hook runs between the mask and `zero_grad`.

**Open.** Holding each gradient until the next forward pass was tried and undone. It keeps the memory that `zero_grad` frees, and
still fails with `set_to_none=False`.

**Test.** `test_expert_that_a_manual_update_masks_after_the_backward_pass_counts_nothing`, expected to fail.
