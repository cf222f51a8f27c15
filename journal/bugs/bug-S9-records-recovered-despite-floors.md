# S9: other sites recover records despite the floors

- **Found by** a model, in the review of documented limits.
- **Symptom.** In `consortium` mode, a converged model's published delta gives the features of a misclassified record. A model
  also memorizes notes: see [differential-privacy.md](../differential-privacy.md).
- **Cause.** The floors count records, and do not bound a record's share of a delta.
- **Given up.** The mode sends the exact delta of the site's own loop. Once the other records' gradients vanish, that delta is one
  record's gradient at any count, so no floor prevents it. Bounding a record's share needs clipping for each patient and noise,
  which is the default mode, `differential`. This is the stated price of `consortium`.
- **Test.** tests/known_bugs/training/converged_model_reveals_record.py is expected to fail: the cosine with one of 1,024 records
  is 0.98, and 0.36 for an untrained model. Memorization has no such test.
