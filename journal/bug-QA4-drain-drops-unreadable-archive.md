# QA4: drain drops unreadable archive (open)

**Found by.** A model, as tester.

**Symptom.** QA4: archive records count as lost at the first transient read error, so a removal drops them (CORE-12, OPS-14).

**Cause, by reading.** archive_files.rs:120 and archive_repair.rs:85 answer "absent" for an I/O error; `is_conclusive`
(archive_repair.rs:143) counts that.

**Fix.** There was no time to try one.

**Test.** Case QA4 of tests/known_bugs, expected to fail.
