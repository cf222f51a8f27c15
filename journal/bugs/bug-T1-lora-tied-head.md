# T1: an adapter on a tied head was published into the embedding too

**Found by.** A model, as tester of a site's own PyTorch loop.

**Symptom.** The trained loss was 0.009, and the published one 15.95.

**Cause.** The product was added to the tied tensor, which the model also uses without the adapter.

**Fix.** `_check_adapted_tensors` refuses an applied adapter whose weight another module holds, at every load and submission. No tied model
can compute that function.

**Test.** tests/known_bugs: case T1.
