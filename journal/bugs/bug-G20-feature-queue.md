# G20: a queue of features published 256 records

- **Found by** a model, as tester of the clients.
- **Symptom.** Each row of the buffer was one patient's embedding.
- **Cause.** A buffer took the count of a trained parameter.
- **Fix.** A changed buffer with several rows that is no statistic is an error.
- **Test.** `test_tensor_whose_rows_have_unknown_records_is_an_error`.
- **Limits.** A buffer with one row is still sent.
