# T11: an embedding with constant indexes was never sent

- **Found by** a model, as tester of training.
- **Symptom.** The table stayed at version 0.
- **Cause.** Indexes without a batch axis credited no record.
- **Fix.** They credit the whole batch if autograd shows that they reach every row, and they are a range or recur for other
  records.
- **Test.** `test_tensor_that_resembles_a_word_table_but_that_all_records_trained_is_sent`.
