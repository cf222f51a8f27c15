# E8: J2 in a directory of 0.3.0

- **Found by:** A model, as tester of the fixes to restores.
- **Symptom:** A restore published the target of a trial cluster's revert.
- **Cause:** The search for reverts included actions that precede the backup.
- **Fix:** It includes them only if the backup has lost action records.
- **Test:** The case E8 in tests/known_bugs.
- **Cost and limits:** A command of 0.3.1 must have reached the cluster, or the backup must hold a later action of this directory.
