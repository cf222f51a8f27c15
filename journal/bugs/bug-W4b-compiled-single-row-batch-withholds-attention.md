# W4b: a compiled batch of one row withheld an attention layer

- **Found by** a model, as tester.
- **Symptom.** If a compiled model's first batch had one row, an attention layer with a learned query was never sent.
- **Cause.** A compiled pass hides that the query is a parameter, so it was taken for that row's data.
- **Fix.** A single row without a graph is compared with the values of the parameters of its size.
- **Test.** `test_learned_query_of_a_batch_with_one_row_is_no_data`.
