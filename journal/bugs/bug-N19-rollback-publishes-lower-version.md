# N19: a rollback to 0.1.0 publishes a lower version (open)

- **Found by:** A model, by reading the journal; a model as tester reproduced it.
- **Symptom:** After a restore by a later release, `backup restore` of 0.1.0 without `--version` published a lower version, and sites
  waited.
- **Cause:** 0.1.0 numbers by Unix seconds and reads no history. Later releases number by milliseconds.
- **Fix:** None: only released binaries run in that restore. Of the files that 0.3.1 writes, only the inventory could stop it. A key that
  0.1.0 lacks was tried there: 0.1.0 then cannot open the directory at all, whatever its options, and its error shows neither a comment nor
  the remedy. Numbering by seconds would go backwards after a restore by 0.2.0 or 0.3.0 that the directory has no record of.
- **Test:** The case N19 in tests/known_bugs, expected to fail.
- **Cost and limits:** Pass `--version` above the last published one.
