# WA2: carried rounds publish a feature tokenizer's row of two patients

- **Found by:** A model, as tester.
- **Promise:** docs/floors.md: a module that computes `features[..., None] * weight` sends the rows of the features that are non-zero in
  64 records.
- **Symptom:** Two rounds each train on one batch of 40 synthetic patients, of whom one has a rare feature. The first is carried, and the
  second publishes that feature's row. It was discarded before commit 243050a5.
- **Cause:** `RoundUsage.find_rare_words` in python/moefed/usage.py applies the tokenizer's counts only if
  `record_counts[-1] >= min_records`. That also exempts a small round whose records are known. The remaining rule passes a matrix whose
  rows all have a gradient in every step.
- **Script:** tests/known_bugs/training/carried_rounds_publish_rare_feature.py.
- **Fix:** The counts apply whenever any record is known.
