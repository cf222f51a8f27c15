# SA5: restored table discards other table

**Found by.** A model, as tester.

**Symptom.** A site restores its output layer before `submit`, so as not to send it. All trained rows of its untied embedding are then
discarded, as "each in fewer than 64 records", which is false. Restoring the embedding likewise discards the output layer. Both were sent
before the fix of QB1b.

**Broken promise.** PRIV-16, and docs/floors.md: a word's row is sent if the word occurs in 64 records of the round.

**Cause.** The tables of a vocabulary share one meter, and `TableHistory.restore_counts` in `table_rollbacks.py` restores it if any one of
them returns to an earlier step, even to the loaded version, where its own delta is zero.

**Fix.** A table that returns to the round's first sample has no delta, and restores nothing unless all tables of its vocabulary
are there.

**Costs and limits.** If only one of them returns to a later step, all have that step's counts. If it returns to the first sample
and trains again, it keeps the whole round's counts.

**Test.** `test_output_layer_that_returns_to_the_base_leaves_the_embedding_its_words`, and case SA5 of tests/known_bugs.
