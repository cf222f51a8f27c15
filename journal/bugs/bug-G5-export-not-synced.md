# G5: a power loss dropped an export's configuration

**Found by.** A model, as tester of the clients.

**Symptom.** After a successful export and a power loss, only the weights remained.

**Cause.** The other files were written without an fsync.

**Fix.** They use the weights' temporary file, fsync and rename, and the directory's own entry is synced.

**Test.** tests/known_bugs: case G5.
