# S11: rows that moved in unsampled steps were miscounted

- **Found by** a model, in the review of documented limits.
- **Symptom.** A model that mixed or sorted rows only in some steps was accepted.
- **Cause.** Only a sample of passes was verified.
- **Fix.** Every pass with a new operation that moves rows is verified. See also C15.
- **Test.** `test_rows_that_move_only_in_some_steps_are_refused`.
- **Second fix.** A bare matrix that read one row of each batch counted that row again in every epoch. A batch whose records it
  has seen now adds no rows, unless it reads as many rows as the batch has records:
  `test_bare_matrix_that_one_row_of_a_large_batch_reaches_is_withheld`. One patient's rows in many different batches still add up.
- **Limits.** Still open: mixing before the call without partner identifiers, and a second input that `forward` shuffles. A
  refusal of the latter was tried; it also refused valid ragged inputs, and 42 of 202 random models failed. No other rule
  can separate them: the test's call is also that of a valid model whose image `i` belongs to row `row[i]`, and only the caller
  knows whose the image is. Mixing before the call leaves no trace in it either.
- **Cost.** It adds work to training steps, which was not measured.
