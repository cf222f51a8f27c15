# UB11b: truncated rows of a part of the batch discard the word table

**Found by.** A model, while fixing UB11.

**Symptom.** An embedding that receives `notes[rows, :length]` counts no record, so its table is discarded without an error. By
the code, so does the table of token types of a `BertModel` that receives some rows.

**Test.** The case `UB11b` in python/tests/test_word_counts.py, which is expected to fail.

**Open.** The fix of UB11 needs whole rows of an input of the model, because a part of a row may equal that of another record. An
error would refuse every `BertModel` on some rows for its token types.
