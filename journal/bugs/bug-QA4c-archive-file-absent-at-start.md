# QA4c: An archive file that is absent at the start is not read when it returns

**Found by.** A model, as the remainder of QA4b.

**Symptom.** If no other node has its records, they count as lost until the node restarts.

**Cause.** A process lists `archive/` only at its start.

**Fix.** While no peer supplies a missing record, the node lists `archive/` and copies the missing records from files that it does not know.
It does not index those files before its next start, because compaction would delete one that an operator is still copying.

**Test.** `read_errors::files_that_return_after_the_start_are_read`.

**Cost.** Two listings a second while a record is lost.
