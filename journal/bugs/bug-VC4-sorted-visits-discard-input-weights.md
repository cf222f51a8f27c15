# VC4: sorted or selected rows discard the input weights of sparse data

**Found by.** A model, as tester.

**Broken promise.** CORE-08, and docs/floors.md: a column is sent when its word occurs in 64 records, and a changed tensor that
no round could send raises `ModelMismatchError`.

**Symptom.** An LSTM reads one-hot visits after `forward` has sorted the rows by length. Each visit type occurs in hundreds of
patients, but the submission is `accepted` with `6 of 6 words, each in fewer than 64 records`, and all of `weight_ih_l0` is
discarded. The same holds on 70% of the rows for an LSTM of dense but zero-padded series, a `Conv1d`, and a linear layer of
`cat([hidden, one_hot])`. All four were sent before the fix of UB3.

**Cause.** `WordObserver` in python/moefed/torch/observe/words.py now observes these layers, but `locate_words` credits no
record unless the rows have the batch's order, and `WordMatcher` serves only embeddings. `find_rare_words` in
python/moefed/usage.py then takes each column of low density for a rare word.

**Script.** tests/known_bugs/training/sorted_visits_discard_input_weights.py; `--control` omits the trigger.

**Fix.** The fix of UB3 is narrowed. In the layers that it added, each token of unknown records counts as one record. That is an
upper bound, so no common word is discarded, and a word of fewer than 64 tokens still is. UB3c remains. The counts of a feature
tokenizer had the same mistake, and now override the rule for bare matrices only if they have 64 records.

**Test.** The script, and in python/tests/test_word_counts.py `test_sorted_or_selected_codes_are_words` and
`test_feature_tokenizer_of_sorted_rows_sends_a_sparse_feature_of_every_step`.

**Cost.** UB3c, and UK1b also holds for a tokenizer of sorted or selected rows.
