# UB18: a packed output publishes the one real series

**Found by.** A model, as tester.

**Broken promise.** PRIV-15, and docs/floors.md: a row whose input to a branch equals that of most rows is a placeholder.

**Symptom.** An LSTM reads packed series of four vital signs, and the model uses its unpacked output. All but one of 1,024 series
are zeros, which `forward` normalizes. Nothing is withheld. Without packing, or with 24 features, the encoder has 1 of 64 records.

**Cause.** `InputReader.list_inputs` in python/moefed/torch/observe/branch_inputs.py pads a packed input only for the final
states. For the first output, each packed position is a row, and one shorter than `MIN_PLACEHOLDER_LENGTH` is not examined.

**Script.** tests/known_bugs/training/packed_output_publishes_series.py; `--control` omits the trigger.

**Fix.** `list_inputs` repeats the features of a packed position, so the positions are examined whenever the longest series has
eight values, as they already were with eight features. UB18b remains.

**Test.** `test_packed_output_counts_no_placeholder_of_few_features` in python/tests/test_branch_inputs.py, and the script.

**Cost.** As with eight features: a series whose every position equals most positions of its batch is no record, and a site that
has only non-zero blank series of distinct lengths withholds the encoder.
