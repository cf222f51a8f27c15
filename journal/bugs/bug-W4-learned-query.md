# W4: a batch of one row withheld an attention layer permanently

- **Found by** a model, as tester of the floors' change.
- **Symptom.** The layer had 1 of 768 records.
- **Cause.** Its learned query was taken for that row's data, and later for a placeholder.
- **Fix.** A repeated parameter is never data.
- **Test.** `test_learned_query_of_a_batch_with_one_row_is_no_data`.
- **Costs and limits.** A compiled pass hides that it is one.

For the compiled pass, see [W4b](bug-W4b-compiled-single-row-batch-withholds-attention.md).
