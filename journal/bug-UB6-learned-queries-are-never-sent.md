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

**Open.** No fix was built. Sending an uncalled table if every row has a gradient would publish rare words under a weight penalty
or a tied output layer, and an error would stop sites that train today.
