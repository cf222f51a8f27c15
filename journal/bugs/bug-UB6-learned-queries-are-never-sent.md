# UB6: learned queries in an embedding's weight are never sent

**Found by.** A model, as tester.

**Broken promise.** CORE-08, and docs/floors.md: a changed tensor that no round could send raises `ModelMismatchError` with the
remedy.

**Symptom.** The model reads `self.queries.weight`, as DETR does. All 1,024 patients train every row, but the submission is
`accepted` with "5 of 5 words, each in fewer than 64 records", so the tensor stays at version 0 in every round. `codes @
embedding.weight` is discarded likewise, with its common words.

**Cause.** An `nn.Embedding` that is never called counts no record (`WordObserver` in python/moefed/torch/observe/words.py), and
`_find_uncountable_tensors` in loop/withholding.py reports only bare tables.

**Script.** tests/known_bugs/training/learned_queries_are_never_sent.py; `--control` omits the trigger.

**Fix.** `submit` raises `ModelMismatchError` with the remedy if data has trained an embedding's table and no module that holds it
has counted a token. The table is not sent instead, because a gradient in every row, as under a weight penalty, shows no records.

**Test.** The script, and `test_trained_embedding_that_is_never_called_is_an_error` in python/tests/test_word_counts.py.

**Cost.** Such a site must call the module or list it in `position_tables`. Where the source of a gradient is unknown, as with
FSDP, the table is still discarded without an error.
