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

**Open.** Treating every input of a linear layer as data was tried and undone. It passes this case, but discards all 64 columns of
a layer after a sparse ReLU. An exact fix must follow each column through the graph.
