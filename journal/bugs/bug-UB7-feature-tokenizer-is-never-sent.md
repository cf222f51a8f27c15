# UB7: one sparse feature discards a feature tokenizer's whole matrix

**Found by.** A model, as tester.

**Broken promise.** CORE-08, and docs/floors.md: shared tensors are sent once 64 records have trained them, and a changed tensor
that no round could send raises `ModelMismatchError`.

**Symptom.** FT-Transformer's tokenizer computes `features[..., None] * weight + bias`. One binary feature has 86 of 1,024
patients. The submission is `accepted` with "16 of 16 words, each in fewer than 64 records", and no row is published. A bare table
of positions named `pe` behind a padding mask, and `codes @ table`, are discarded likewise.

**Cause.** `MatrixObserver._count_rows` in python/moefed/torch/observe/words.py counts a row without a gradient in any one step,
and `find_rare_words` in python/moefed/usage.py then marks every row as rare. Only a use of the kind `lookup` raises an error.

**Script.** tests/known_bugs/training/feature_tokenizer_is_never_sent.py; `--control` omits the trigger.

**Fix.** `TokenizerObserver` counts the records of each row if autograd shows that the matrix's module computed `features[...,
None] * weight` from its first input. UB7b remains.

**Test.** The script, and `test_feature_tokenizer_counts_the_records_of_each_row` in python/tests/test_word_counts.py.

**Cost.** One more hook on each module with a bare matrix.
