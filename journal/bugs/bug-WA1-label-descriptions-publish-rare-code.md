# WA1: a convolution that also encodes a constant publishes one patient's rare code

- **Found by:** A model, as tester.
- **Promise:** docs/floors.md: a word's column is sent only if the word occurs in 64 records, also for `nn.Conv1d`.
- **Symptom:** One `nn.Conv1d` encodes the patients' multi-hot codes and constant label descriptions. The column of a code that one of
  1,024 synthetic patients has is published, and the receipt withholds nothing. It was discarded before the fix of VC12.
- **Cause:** `WordObserver._is_broadcast` in python/moefed/torch/observe/words.py reads `token_orders`, which has one entry for each
  module. The call with the constant makes it `broadcast`, so `_observe_linear` finds no words in the call with the patients' codes either.
- **Script:** tests/known_bugs/training/label_descriptions_publish_rare_code.py.
- **Fix:** The fix of VC12 is undone, because this leak is worse than its discarded columns.
