# K8: A start during read errors deleted every segment

Found by a model, as tester of the core. No weights remained after a restart on working disks.

**Cause.** Recovery took an I/O error for corruption, and sealed the segment as empty.

**Fix.** Such a segment is neither sealed nor deleted, and is scanned again in the background.

**Test.** `damaged_stores::read_errors_at_the_start_lose_nothing`.
