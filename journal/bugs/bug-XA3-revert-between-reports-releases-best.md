# XA3: A revert between two reports releases the best version

**Found by.** A model, as tester.

**Promise.** OPS-27, docs/study.md: a reverted version is the best again once the revert is undone.

**Symptom.** Version 1 is the best. The first of two sites reports a better value for version 8, and the operator reverts to version 0.
Version 1 is released at once. The second report makes version 8 the worst. After the revert is undone, version 2 is the best, whose loss is
twice that of version 1.

**Cause.** `exclude_reverted_versions` in `crates/ledger/src/best_version.rs` records only the result at that entry, which can be an open
version, and replaces `final_best`. Later reports of undone versions are accepted, but never update `reverted_best`. By reading, an undone
version that becomes the best through such reports is not retained either; `differential` sites send theirs at the end of the round.

**Script.** `tests/known_bugs/nodes/revert_between_reports_releases_best.py`.

**Fix.** As for XA2. The candidates are computed from the current reports, so later ones count. A search continues while it has any retained
score. `version_that_is_first_reported_after_its_revert_is_the_best_once_the_revert_is_undone` in the ledger's tests covers that.
