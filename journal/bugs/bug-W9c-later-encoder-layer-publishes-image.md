# W9c: later encoder layer publishes image

**Found by.** A model, as tester.

**Symptom.** W9c: the second layer of the site's own encoder class publishes the one real image, if it fills a batch.

**Cause.** `PlaceholderFilter` in `row_contents.py` tracks the owner of a uniform input only if it needs no gradient, so the
second layer's input is taken for constant. The image is recovered with cosine 1.000.

**Fix.** A branch with an untrained input records that input's first row on its output's autograd node. A later branch whose input
is uniform takes its value from the rows in its graph, so it has the same sole owner.

**Costs and limits.** One traversal of the input's graph in each call, until the branch has received distinct rows.
`torch.compile` hides that graph, and a first layer that is no branch records nothing, so those later layers still count every
record.

**Test.** `test_image_that_fills_one_patients_batch_is_no_constant_input`, and case W9c of tests/known_bugs.
