# S17: discarded gradients counted with master weights

- **Found by** a model, as tester of training.
- **Symptom.** 2,048 tokens were sent, and 1,024 applied.
- **Cause.** A step on other tensors than the model's was not related to `.grad`.
- **Fix.** If that optimizer's gradients have the norms of the model's, times one factor, the step applies only the passes in `.grad`.
- **Test.** `test_master_weights_count_a_cleared_gradient_only_if_it_was_summed`.
- **Costs and limits.** Still open with FSDP, flattened master weights, several master optimizers and manual sums. There a cleared gradient
  may have been added to a sum, so it counts.

The case of flattened master weights is open as S17b: `tests/known_bugs/training/discarded_gradient_with_flat_master_weights.py`.
