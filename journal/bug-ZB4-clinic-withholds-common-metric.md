# ZB4: clinic withholds common metric (open)

**Found by.** A model, as tester.

**Symptom.** A clinic of 150 patients withholds metrics that 90 of them have, although it is charged for them.

**Cause, by reading.** evaluation.py:62: `is_sparse` now needs only about 30 missing values, but a sparse metric still needs 54 *
sqrt(metric count) present ones.

**Fix.** There was no time to try one.

**Test.** Case ZB4 of tests/known_bugs, expected to fail.
