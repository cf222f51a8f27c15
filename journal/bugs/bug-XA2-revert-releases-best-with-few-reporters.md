# XA2: A revert releases a best version that has few reporters

**Found by.** A model, as tester.

**Promise.** OPS-27, docs/study.md: the best version that the last revert undid is retained.

**Symptom.** Three of five sites leave, and version 1 becomes the best with two reporters. A revert to version 0 releases it at once. After
the revert is undone, a worse version is the best.

**Cause.** `exclude_reverted_versions` in `crates/ledger/src/best_version.rs` records `find_search_result`, which ignores `sparse_best`,
although `find_best_by` reports that version as the best. `update_sparse_best` then drops it as reverted.

**Script.** `tests/known_bugs/nodes/revert_releases_best_with_few_reporters.py`.

**Fix.** The selection of XA1 also runs on the history before the last revert that undid a candidate, and on all retained versions.
