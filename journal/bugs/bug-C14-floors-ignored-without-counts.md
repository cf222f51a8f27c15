# C14: NumPy and `site submit` ignored the kit's floors

**Found by.** A model, as tester of small clinics.

**Symptom.** One record's features were published under `min_records = 64`.

**Cause.** The floors applied only if the caller gave record counts.

**Fix.** A kit with floors refuses a submission without counts. Cost: such programs must pass counts, or use a `public`
kit.

**Test.** `test_kit_with_floors_requires_record_counts` in python/tests/test_repeated_submissions.py.
