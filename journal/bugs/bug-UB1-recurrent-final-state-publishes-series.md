# UB1: a recurrent encoder's final state publishes the one real series

**Found by.** A model, as tester.

**Broken promise.** PRIV-15, and docs/floors.md: a row whose input to a branch is zero, or equals that of most rows, is a
placeholder and no record.

**Symptom.** Missing series are zeros, and the model reads `h_n[-1]` of an `nn.LSTM` or `nn.GRU`. Nothing is withheld, and the one
real series of 1,024 patients spans the delta of `weight_ih_l0` (share 1.000). With `output[:, -1]` the encoder is withheld with 1
of 64 records. A `PackedSequence` input is published too.

**Cause.** `PlaceholderFilter.wrap_locator` in python/moefed/torch/observe/row_contents.py returns the unfiltered locator if the
leading axes of the output differ from those of the input. `h_n` has the shape [layers, rows, width]. The cause for a packed input
was not examined.

**Script.** tests/known_bugs/training/recurrent_final_state_publishes_series.py; `--control` omits the trigger.

**Fix.** `branch_inputs.py` takes the row axes of a recurrent layer's input and final state from its class, and pads a packed
input.

**Cost.** One padded copy of a packed input for each state, until the layer meets the floors.

**Test.** `test_final_state_counts_no_placeholder`.
