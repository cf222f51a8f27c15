# QB1b: best checkpoint keeps word counts (open)

**Found by.** A model, as tester.

**Symptom.** QB1b: after `load_best_model_at_end` with fused experts, the embedding rows of a few patients' words are published.

**Cause, by reading.** `tensor_records.py` corrects a partial rollback only for steps below the record floor, and words keep the whole
round's counts. 40 rows with at most 5 to 19 of 64 records are published.

**Fix.** There was no time to try one.

**Test.** Case QB1b of tests/known_bugs, expected to fail.
