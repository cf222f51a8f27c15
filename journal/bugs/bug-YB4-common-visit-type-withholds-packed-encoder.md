# YB4: packed series of the usual visit type count no record

- **Found by:** A model, as tester.
- **Promise:** PRIV-15; docs/floors.md: a row is a placeholder if it is zero or equals most rows.
- **Symptom:** All but 32 of 1,024 synthetic patients have 2 to 20 visits of the usual type. The GRU is withheld with `32 of 64 records`,
  although the lengths are data. It is sent for the padded batch, and was sent for the packed one before the fix of UB18b.
- **Cause:** `_pad_series` in python/moefed/torch/observe/branch_inputs.py repeats the last position, so such series of different lengths
  are equal, and are the majority.
- **Script:** tests/known_bugs/training/common_visit_type_withholds_packed_encoder.py.

**Open.** The fix of UB18b is kept, because its leak is worse. These series have the same form as normalized blank series of
distinct lengths: one repeated non-zero position. With zero padding, those count as 22 records beside one real series, in
`test_final_state_counts_no_normalized_placeholders_of_distinct_lengths`. They follow one public trajectory, so, as in YB2, they
do not hide the few other series.

Counting the lengths of only multi-hot series was evaluated in plain PyTorch, with one distinct series among 1,024 synthetic ones and four
steps. A projection of the delta of `weight_hh_l0`, as in YB2, ranked that patient's first visit 4th, 1,014th and 6,811th of about 8,800
candidates in three seeds. The usual series therefore do not always hide it, and that rule was not adopted.
