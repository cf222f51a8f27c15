# YB4: packed series of the usual visit type count no record

- **Found by:** A model, as tester.
- **Promise:** PRIV-15; docs/floors.md: a row is a placeholder if it is zero or equals most rows.
- **Symptom:** All but 32 of 1,024 synthetic patients have 2 to 20 visits of the usual type. The GRU is withheld with `32 of 64 records`,
  although the lengths are data. It is sent for the padded batch, and was sent for the packed one before the fix of UB18b.
- **Cause:** `_pad_series` in python/moefed/torch/observe/branch_inputs.py repeats the last position, so such series of different lengths
  are equal, and are the majority.
- **Script:** tests/known_bugs/training/common_visit_type_withholds_packed_encoder.py.
