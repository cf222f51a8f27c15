# W3: a learned scale published a bare table's rare rows

- **Found by** a model, as tester of the floors' change.
- **Symptom.** The published rows showed one patient's codes.
- **Cause.** Any operand that depended on a parameter was taken for a layer's output.
- **Fix.** Its graph must contain a layer.
- **Test.** `test_bare_table_that_reads_scaled_word_counts_has_rare_words`.
