# WA4: rows of NaN count as records after a dropout

- **Found by:** A model, as tester.
- **Promise:** docs/floors.md: a row that equals most rows is a placeholder for all layers of its encoder.
- **Symptom:** One of 1,024 synthetic patients has laboratory values. The other rows are NaN, which the encoder replaces with zero. The
  layer after the dropout is published. With rows of zeros, it is withheld with 1 of 64 records. No recovery of the values was attempted.
- **Cause:** By reading: `_find_placeholders` in python/moefed/torch/observe/row_contents.py compares rows with `==`, under which no
  row with a NaN equals another.
- **Script:** tests/known_bugs/training/nan_placeholders_publish_only_patient.py.

**Fix.** `PlaceholderFilter` reads NaN as zero. It costs one copy of each examined input, until the branch meets the floors.

**Test.** `test_row_of_nan_is_a_placeholder_after_dropout`, and the script.
