# VC3: a cross-attention publishes the one image in batches of one row

**Found by.** A model, as tester.

**Broken promise.** PRIV-15, and docs/floors.md: the value of most batches of one row is a placeholder, also in the memory of
torch's cross-attention.

**Symptom.** One of 1,024 patients has an image. With batches of one row, the image encoder is withheld but the attention is
published, and its key delta has cosine 0.999 with the difference of that patient's encoded patches. With 32 rows both are
withheld.

**Cause.** `PlaceholderFilter.wrap_locator` in python/moefed/torch/observe/row_contents.py compares a single row that is a
trained activation only through an enclosing encoder's input. A module after the encoder has none.

**Script.** tests/known_bugs/training/single_row_cross_attention_publishes_image.py; `--control` omits the trigger.

**Earlier.** No fix was built. A trained activation differs in every step, so its value would have to be traced to the data in each
pass. `_trace_source_rows` finds only the inputs of branches that still lack records, and a partial value would withhold modules
that many patients have trained.

**Fix.** That of SA4c, which also passes on the value of a single row. SA4d remains.

**Test.** `test_memory_of_most_single_row_batches_is_a_placeholder`, and the script.
