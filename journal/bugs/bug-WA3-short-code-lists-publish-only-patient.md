# WA3: empty code lists of under eight positions count as records after a dropout

- **Found by:** A model, as tester.
- **Promise:** docs/floors.md: a note of padding tokens is a placeholder for all layers of its encoder.
- **Symptom:** One of 1,024 synthetic patients has codes. With five positions, the layer after the dropout is published. With eight, it
  is withheld with 1 of 64 records. No recovery of the codes was attempted.
- **Cause:** By reading: `PlaceholderFilter.observe_enclosing_call` in python/moefed/torch/observe/row_contents.py requires
  `MIN_PLACEHOLDER_LENGTH` elements. Unlike `wrap_locator`, it makes no exception for a declared `padding_idx`.
- **Script:** tests/known_bugs/training/short_code_lists_publish_only_patient.py.

**Fix.** A row of an encoder's declared `padding_idx` is a placeholder at any length.

**Test.** `test_short_list_of_declared_padding_is_a_placeholder_after_dropout`, and the script.
