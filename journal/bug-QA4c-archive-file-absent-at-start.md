# QA4c: An archive file that is absent at the start is not read when it returns (open)

**Found by.** A model, as the remainder of QA4b.

**Symptom.** If no other node has its records, they count as lost until the node restarts.

**Cause.** A process lists `archive/` only at its start.

**Tried.** The fix of QA4b, which needs the record's location. Listing the directory again while records are missing was not attempted.

**Test.** `read_errors::files_that_return_after_the_start_are_read`, which is expected to fail.
