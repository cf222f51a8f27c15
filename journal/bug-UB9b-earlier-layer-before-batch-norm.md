# UB9b: earlier layer before batch norm

**Found by.** A model, while fixing UB9.

**Symptom.** As UB9, if an activation or another layer lies between the layer and the BatchNorm.

**Cause.** The gradient is then another tensor.

**Open.** The rule of UB9 was tried on this case and does not cover it. A cap at the enclosing module's count was not built: it
would withhold a layer that another output or an auxiliary loss trains.

**Test.** `test_layer_before_a_batch_norm_counts_only_labelled_rows[Tanh-1-1]`, expected to fail.
