# VC5: integer inputs of varying length leak memory

**Found by.** A model, as tester.

**Broken promise.** CORE-08: a site trains its own model in its own loop.

**Symptom.** A model has an embedding and receives an `edge_index` of about 500,000 edges, whose number differs in each batch.
Each step retains 4 MB: tensors of 272 MB remain after 64 steps and `Site.close`, against 20 MB with a constant number.

**Cause.** `WordMatcher._hash_inputs` in python/moefed/torch/observe/row_matching.py hashes every integer input of the model,
and `_create_multipliers` has an unbounded cache with one vector for each length.

**Script.** tests/known_bugs/training/edge_lists_leak_memory.py; `--control` omits the trigger.

**Fix.** The cache has one vector for each power of two, so it is bounded by four times the longest row.

**Test.** The script.

**Cost.** None.
