# OM6: a table that a round unfreezes keeps its words when it alone is restored (open)

- **Found by:** a model, as tester of OB10's fix. The code before that fix has it too.
- **Promise:** PRIV-16: the row of a rare word is withheld.
- **Symptom:** The row of a word with one record is published.
- **Cause:** `RollbackDetector._create_table_histories` (python/moefed/torch/observe/rollbacks.py) runs only at the round's first step, and
  skips frozen tables.
- **Open:** No fix was tried, because no time remained to test one.
- **Script:** tests/known_bugs/training/restored_unfrozen_table_keeps_words.py.
