# T12: a weight-normalized or bare matrix was never sent

- **Found by** a model, as tester of training.
- **Symptom.** Both tensors of a layer before a ReLU stayed at version 0.
- **Cause.** One row with a zero gradient marked a matrix as a lookup table.
- **Fix.** A parametrized layer is treated like a plain one, and autograd's graph tells a product from a lookup.
- **Test.** `test_tensor_that_resembles_a_word_table_but_that_all_records_trained_is_sent`.
- **Limits.** A bare matrix whose use the graph hides, as when compiled, is still withheld after such a step. The receipt lists
  it.
