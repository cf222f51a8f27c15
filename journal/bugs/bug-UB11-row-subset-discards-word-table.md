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

**Fix.** `WordMatcher` looks up the embedding's rows, by exact hashes, in the model's integer inputs. It credits a record only if
a replay has verified that input's order, and has shown that the words depend on it. A trace would need a replay of every step,
because some words always lack records. UB11b remains.

**Test.** The script, and `test_embedding_of_some_rows_counts_their_records` in python/tests/test_word_counts.py.

**Cost.** Each pass of a model with a word table hashes its integer inputs.
