# XA12: A version with few reporters is released for a new best version that it beats

**Found by.** A model, as tester.

**Promise.** OPS-27, docs/study.md: the best version that loses only for its few reporters is retained, and wins once it has enough among
the remaining sites.

**Symptom.** Five sites report a loss of 9 for version 0, and two leave. Two report 1 for version 1, and three report 2 for the later
versions. Version 2 becomes the best, and version 1 is released, although it beats version 2 directly. No site's values form a cycle.

**Cause.** `find_best_score` in `crates/ledger/src/best_version.rs` never compares a new best version with `sparse_best`.
`select_sparse_best` then drops that version, because it no longer has too few reporters beside the new best.

**Script.** `tests/known_bugs/nodes/worse_successor_releases_sparse_best.py`.

**Fix.** From feature level 4 on, a version that lost only for its few reporters is compared again with each later best version.
