# UB11b: truncated rows of a part of the batch discard the word table

**Found by.** A model, while fixing UB11.

**Symptom.** An embedding that receives `notes[rows, :length]` counts no record, so its table is discarded without an error. By
the code, so does the table of token types of a `BertModel` that receives some rows.

**Cause.** `WordMatcher` compared only whole rows of the model's inputs.

**Fix.** It also compares their prefixes of the embedding's length. A prefix that other records share credits none of them, unless the
embedding received all of those rows. Token types that no input supplies are not covered.

**Test.** `test_embedding_of_some_rows_counts_their_records` in python/tests/test_word_counts.py.

**Cost.** A copy of each batch's integer inputs.
