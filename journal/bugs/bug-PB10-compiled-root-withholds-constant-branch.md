# PB10: a compiled root withholds a layer on a learned constant

- **Found by:** a model, as tester.
- **Promise:** docs/floors.md: a branch whose input is constant counts all of its records.
- **Symptom:** Each batch has one of 100 patients, and three have an image. With `torch.compile`, a layer that reads only a learned query is
  withheld with 3 of 64 records. Commit 47c48929 sends it.
- **Cause:** `PlaceholderFilter._observe_earlier_values` (python/moefed/torch/observe/row_contents.py) assumes that the image layer is its
  source.
- **Script:** tests/known_bugs/training/compiled_root_withholds_constant_branch.py.

**Fix.** Rows that equal a parameter take no value from earlier branches. Each call is compared, because a blank image gives the bias of its
layer, and another image does not.

**Remaining.** A function of a parameter, such as its `tanh`, is still withheld as W9e describes.

**Test.** The script, and `test_parameter_of_a_compiled_root_takes_no_value_from_an_earlier_branch` in python/tests/test_replays.py.
