# G2: a padded output layer published rare words

- **Found by** a model, as tester of the clients.
- **Symptom.** All 64 rows were sent for an embedding of 48.
- **Cause.** The sizes had to be equal.
- **Fix.** They may differ by a tenth, or by an alignment.
- **Test.** `test_output_layer_reveals_a_rare_word_neither_in_its_row_nor_in_the_sum`.
