# UB18b: a long series outnumbers short packed placeholders

**Found by.** A model, while fixing UB18.

**Symptom.** A batch packs one real series of 16 positions and seven non-zero blank ones of one position, and the model uses the
recurrent layer's output. All 22 records count, instead of one.

**Cause.** Each packed position is a row of `PlaceholderFilter`, so the majority is that of the positions and not of the series.

**Tried.** Only the fix of UB18. Giving each position its whole series has the same majority. A fix needs a map from the output's
tokens to the input's rows in `PlaceholderFilter.wrap_locator`.

**Fix.** A second filter compares the whole series of a packed output. A series is padded with its last position, so blank series
of distinct lengths are equal. That also corrects the count of a final state, which took them for data.

**Test.** `test_packed_output_counts_no_short_placeholder_beside_a_long_series` and
`test_final_state_counts_no_normalized_placeholders_of_distinct_lengths`.
