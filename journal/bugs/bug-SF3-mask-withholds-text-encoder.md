# SF3: an encoder that receives strings and a float mask is withheld

**Found by** a tester (a model).

**Symptom.** The encoder parses a list of strings, and its only tensor argument is a float mask whose rows are mostly all ones. 1,024 patients
train it, but the receipt says "26 of 64 records", and its layers are not published. Before the fix of SA4, they were.

**Broken promise.** docs/floors.md: a branch is sent if 64 records trained it. A placeholder is a row of an encoder's only input.

**Cause.** `BatchTracker._enter_module` passes only tensors to `PlaceholderFilter.observe_enclosing_call`, which takes the mask for the only
input, and its majority row for a placeholder.

**Script.** tests/known_bugs/training/mask_withholds_text_encoder.py

**Fix.** Of an input with `mask` in its name, only rows of zeros are placeholders. A mask with another name is still misread.

**Test.** `test_equal_rows_of_a_mask_are_no_placeholders` in python/tests/test_replays.py.
