# UB3: codes that are concatenated with an embedding publish their rare columns

**Found by.** A model, as tester.

**Broken promise.** PRIV-16, and docs/floors.md: a word's column of a linear layer that reads word counts needs 64 records; an
input is a word if it is data and is non-zero in under a quarter of the rows.

**Symptom.** A linear layer reads `torch.cat([codes, sex_embedding(sex)], 1)`. Nothing is withheld, and the changed columns are
exactly the three rare codes of one patient. The same holds for codes after a learned scale or an `nn.RMSNorm`, for zero-filled
image features that are concatenated with an activation, and for codes that an `nn.GRU` or an `nn.Conv1d` reads.

**Cause.** `WordObserver._is_data` in python/moefed/torch/observe/words.py judges the whole input, so one trained column makes all
columns activations. `find_vocabularies` in inference.py has no vocabulary for recurrent and convolutional layers.

**Script.** tests/known_bugs/training/concatenated_codes_publish_rare_columns.py; `--control` omits the trigger.

**Fix.** `find_data_columns` follows each column of a linear layer's input through concatenations and learned scales, and only the
columns of data can be words. The input weights of recurrent layers and of `nn.Conv1d` have words too. Treating every input as
data was tried first and undone, because it discards the columns after a sparse ReLU. UB3b remains.

**Test.** The script, and `test_codes_beside_a_sparse_activation_are_words` in python/tests/test_word_counts.py.

**Cost.** A sparse input of these layers now needs 64 records in the round.
