# T2: a classifier's rows were never sent

- **Found by** a model, as tester of training.
- **Symptom.** A head with as many classes as an embedding has rows lost the rows of that embedding's absent values.
- **Cause.** Its size alone tied it to the embedding.
- **Fix.** An output layer also counts the records of its own labels, which are read from its gradient.
- **Test.** `test_tensor_that_resembles_a_word_table_but_that_all_records_trained_is_sent`.
- **Limits.** Such a head still withholds a class of under 64 records. The receipt lists it.
- **Cost.** It adds work to training steps, which was not measured.
