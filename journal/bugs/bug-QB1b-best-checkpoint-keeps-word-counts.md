# QB1b: best checkpoint keeps word counts

**Found by.** A model, as tester.

**Symptom.** QB1b: after `load_best_model_at_end` with fused experts, the embedding rows of a few patients' words are published.

**Cause.** `tensor_records.py` corrects a partial rollback only for steps below the record floor, and words keep the whole
round's counts. 40 rows with at most 5 to 19 of 64 records are published.

**Fix.** Around each optimizer step, at least one element of each word of a trained table is hashed (`table_rollbacks.py`). If the
table is assigned an earlier step's values, its words get that step's counts, also if training continues.

**Costs and limits.** Two samples of each table in each step, not timed. Records are kept at growing intervals, so a rollback may
restore too few. A partial rollback of a table's adapter, and one without a `torch.optim` optimizer, are not detected.

**Test.** `test_table_that_alone_returns_to_an_earlier_step_has_that_steps_words`, and case QB1b of tests/known_bugs.
