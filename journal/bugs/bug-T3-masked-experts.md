# T3: fused experts with a masked gradient diluted a clinic

- **Found by** a model, as tester of training.
- **Symptom.** The only site that trained two experts got 4.8% of its delta.
- **Cause.** Gradients were detected per fused parameter, and weight decay made the masked rows' delta non-zero.
- **Fix.** At each optimizer step, an expert whose output had a gradient and whose rows have none is treated as frozen. The clinic gets
  100%.
- **Test.** `test_fused_expert_with_a_masked_gradient_counts_nothing`.
- **Costs and limits.** Two reductions of the fused gradients in each step; not timed. Masks are not seen with sharded gradients or with
  adapters.

For a manual update, see [T3b](bug-T3b-masked-expert-with-manual-update.md).
