# QB2: an interrupted write of carried progress filled the disk

**Found by.** A model, as tester of the client.

**Symptom.** After one SIGKILL, every restart failed with ENOSPC and left more files.

**Cause.** Files that the index does not name were removed only after a successful write.

**Fix.** They are also removed when the store opens, and a failed write removes its own.

**Test.** `test_files_of_an_interrupted_write_are_removed`.
