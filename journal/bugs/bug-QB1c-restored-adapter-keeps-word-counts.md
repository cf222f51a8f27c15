# QB1c: restored adapter keeps word counts

**Found by.** A model, in the review of documented limits.

**Symptom.** After only the LoRA adapter of a layer that reads word counts is restored, the column of a word with 8 records is
published.

**Cause.** `TableHistory` sampled only trainable tables, and an adapted table is frozen.

**Fix.** A table's sample includes the factors of its adapters.

**Costs and limits.** Such a table and its factors are sampled twice in each step, not timed. The adapters are those at the
round's first step.

**Test.** `test_adapter_that_alone_returns_to_an_earlier_step_has_that_steps_words`.
