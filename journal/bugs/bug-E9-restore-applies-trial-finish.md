# E9: a restore repeats the finish of a trial cluster of 0.3.0

- **Found by:** A model, as tester of the fixes to restores. The release had no such bug.
- **Symptom:** A running study was restored as finished.
- **Cause:** Such a record has no position.
- **Fix:** One that is older than the backup is not repeated.
- **Test:** The case E9 in tests/known_bugs.
