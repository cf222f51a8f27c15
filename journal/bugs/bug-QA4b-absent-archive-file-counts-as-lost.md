# QA4b: An archive file that was briefly absent counted as lost

**Found by.** A model, in the review of documented limits.

**Symptom.** Its records got 410, and a new node became a voter without them (CORE-12, OPS-14).

**Cause.** `NotFound` counted as permanent damage at once.

**Fix.** It counts as a read error for 20 s. An unlimited wait would block nodes after a real deletion, as in SB3.
[QA4c](bug-QA4c-archive-file-absent-at-start.md) remains.

**Cost.** A deletion of every copy is reported 20 s later.

**Test.** `read_errors::a_learner_waits_for_files_that_are_temporarily_absent`.
