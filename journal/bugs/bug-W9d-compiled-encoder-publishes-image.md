# W9d: compiled encoder publishes image

**Found by.** A model, in the review of documented limits.

**Symptom.** Under `torch.compile`, an encoder's second layer counts every record, although the only image fills one patient's
batch.

**Cause.** The compiled pass hides the graph in which W9c's fix finds the image.

**Fix.** Without a graph, the value is that of the enclosing module's only input. A layer that has received equal rows for
distinct inputs, such as a learned query, does not depend on that input and is excluded.

**Costs and limits.** One row is copied to the host in each call, until the branch has distinct rows. W9e remains.

**Test.** `test_image_that_fills_one_patients_batch_counts_once_in_a_compiled_encoder`.
