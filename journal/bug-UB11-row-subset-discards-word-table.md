# UB11: a text encoder on some rows never sends its word table

**Found by.** A model, as tester.

**Broken promise.** CORE-08, PRIV-16, and docs/floors.md: a word's row is sent when it occurs in 64 records, and a changed tensor
that no round could send raises `ModelMismatchError`.

**Symptom.** `forward` calls `self.text_encoder(notes[rows])` for the 70% of the patients who have a note. Every word is in over
200 notes, but the submission is `accepted` with all words "in fewer than 64 records", in every round. The same holds for the
embeddings of a `BertModel`, and for a loop that encodes one row at a time.

**Cause.** `locate_words` in python/moefed/torch/observe/words.py credits no record unless the embedding's tokens have the order
of the whole batch. Only the role `branch` is traced, in `Verifier.resolve_claim`, and the table is not marked as uncountable.

**Script.** tests/known_bugs/training/row_subset_discards_word_table.py; `--control` omits the trigger.

**Open.** No fix was built. It needs a trace of the table's tokens, which only branches have.
