# UB18b: a long series outnumbers short packed placeholders

**Found by.** A model, while fixing UB18.

**Symptom.** A batch packs one real series of 16 positions and seven non-zero blank ones of one position, and the model uses the
recurrent layer's output. All 22 records count, instead of one.

**Cause.** Each packed position is a row of `PlaceholderFilter`, so the majority is that of the positions and not of the series.

**Tried.** Only the fix of UB18. Giving each position its whole series has the same majority. A fix needs a map from the output's
tokens to the input's rows in `PlaceholderFilter.wrap_locator`.

**Test.** `test_packed_output_counts_no_short_placeholder_beside_a_long_series` in python/tests/test_branch_inputs.py, expected to fail.
