# T3b: masked expert with manual update

**Found by.** A model, as tester.

**Symptom.** T3b: without a `torch.optim` optimizer, fused experts with a masked gradient are sent with all their tokens.

**Cause.** Masks were detected only in the hook of an optimizer's step.

**Fix.** Until a round's first optimizer step, the rows of `.grad` are examined after each backward pass. An expert whose output
had a gradient, and whose rows have had none since the last update, is treated as frozen.

**Costs and limits.** Two reductions of the fused gradients in each of those passes, not timed. A manual update that masks `.grad`
after the backward pass, or that uses `autograd.grad`, still counts the masked experts.

**Test.** `test_masked_expert_counts_nothing_with_a_manual_update`, and case T3b of tests/known_bugs.
