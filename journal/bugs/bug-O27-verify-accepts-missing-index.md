# O27: `backup verify` accepts a missing index

- **Found by:** A model, as tester of operations.
- **Symptom:** It printed "Verified" without `index`.
- **Cause:** Every read error of an index file was ignored, because old backups have no `index-copy`.
- **Fix:** Only that file may be absent, and only if the index does not state that it was written.
- **Test:** `verification_names_a_missing_index_file` (simulated nodes).
