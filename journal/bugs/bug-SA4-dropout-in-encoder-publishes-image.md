# SA4: dropout in encoder publishes image

**Found by.** A model, as tester.

**Symptom.** Missing images are zeros, and the site's own encoder has dropout between two layers. The first layer is withheld with "1 of 64
records", but the second is published. The one real image is recovered with cosine 0.97 if it is in 16 shuffled rows, and 0.71 from one row.

**Broken promise.** PRIV-15, and docs/floors.md: a branch counts only the records that reached it, and no placeholder.

**Cause.** `_find_placeholders` in `row_contents.py` needs equal rows. Dropout makes the first layer's outputs for zeros differ, so the
second layer counts all records. The fix of W9c passes on the first layer's value, but not which of its rows were placeholders.

**Fix.** If a module around the branch has no experts and receives one tensor without a gradient, that tensor's placeholders count
as the branch's.

**Costs and limits.** One more comparison of that input's rows for each branch that still needs records. An encoder with several
input tensors, and layers that the root or an MoE block calls directly, are still judged by their own inputs.

**Test.** `test_placeholders_stay_placeholders_after_dropout`, and case SA4 of tests/known_bugs.
