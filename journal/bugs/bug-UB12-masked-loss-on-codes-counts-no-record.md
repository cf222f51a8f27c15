# UB12: a masked loss leaves experts that read repeated codes without records

**Found by.** A model, as tester.

**Broken promise.** docs/model-description.md: an expert's input that equals rows of several records credits them if the expert
received them all.

**Symptom.** The experts read the embeddings of codes, and half of the positions have `ignore_index`. All 1,024 patients train the
experts, which receive every equal row. Each has 0 of 64 records, the status is `withheld`, and the site is told that it will
never send anything without more records.

**Cause.** `ForwardPass.measure_usage` looks up only the tokens with a gradient. `RowMatch.locate_tokens` in
python/moefed/torch/observe/row_matching.py compares their number, instead of that of all received tokens, with the equal rows of
the batch.

**Script.** tests/known_bugs/training/masked_loss_on_codes_counts_no_record.py; `--control` omits the trigger.

**Fix.** If an expert's input has equal rows, and autograd shows that it was computed by indexing the tensor of the whole batch,
the saved indexes locate each token. Counting all received rows instead could credit one labelled patient's tokens to many. UB12b
remains.

**Test.** The script, and `test_equal_rows_credit_only_the_labelled_records` in python/tests/test_word_counts.py.

**Cost.** The indexes are copied to the host while the expert lacks records.
