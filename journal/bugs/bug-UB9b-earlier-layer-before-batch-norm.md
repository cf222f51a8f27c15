# UB9b: earlier layer before batch norm

**Found by.** A model, while fixing UB9.

**Symptom.** As UB9, if an activation or another layer lies between the layer and the BatchNorm.

**Cause.** The gradient is then another tensor.

**Earlier.** The rule of UB9 was tried on this case and does not cover it. A cap at the enclosing module's count was not built: it
would withhold a layer that another output or an auxiliary loss trains.

**Fix.** `StatisticGradients` follows the gradient that a BatchNorm spreads through the row-wise operations before
it. A token counts only if its gradient has another part, so an auxiliary loss still counts.

**Cost.** One masked copy of each such gradient, until the branches meet the floors.

**Test.** `test_layer_before_a_batch_norm_counts_only_labelled_rows` and
`test_layer_before_a_batch_norm_counts_the_rows_of_an_auxiliary_loss`.
