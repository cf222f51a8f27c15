# PB10: a compiled root withholds a layer on a learned constant

- **Found by:** a model, as tester.
- **Promise:** docs/floors.md: a branch whose input is constant counts all of its records.
- **Symptom:** Each batch has one of 100 patients, and three have an image. With `torch.compile`, a layer that reads only a learned query is
  withheld with 3 of 64 records. Commit 47c48929 sends it.
- **Cause:** `PlaceholderFilter._observe_earlier_values` (python/moefed/torch/observe/row_contents.py) assumes that the image layer is its
  source.
- **Script:** tests/known_bugs/training/compiled_root_withholds_constant_branch.py.
- **Open:** No fix was tried, for lack of time.
