# G21: a subclass of `PreTrainedModel` published a rare code

- **Found by** a model, as tester of the clients.
- **Symptom.** The column of one patient's code was sent.
- **Cause.** All linear layers below `get_output_embeddings` were skipped.
- **Fix.** Only those that the code of transformers calls are skipped.
- **Test.** `test_linear_layer_that_reads_word_counts_has_rare_words`.
