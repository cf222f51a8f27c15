# G24: an output layer's sent rows revealed a withheld one

- **Found by** a model, as tester of the clients.
- **Symptom.** Their sum was one record's hidden state.
- **Cause.** Softmax gradients sum to zero, and rare rows were only zeroed.
- **Fix.** If the rows cancel, the sent ones are centered.
- **Test.** `test_output_layer_reveals_a_rare_word_neither_in_its_row_nor_in_the_sum`.
