# YA7: A version whose only reporter has left keeps better versions from becoming the best

**Found by.** A model, as tester.

**Promise.** OPS-27, docs/study.md: a version with few reporters wins once it has enough among the sites that still take part.

**Symptom.** Five sites report version 0. One with low losses reports version 1, and leaves with two others. The remaining two report ten
ever better versions, but the best stays version 0.

**Cause.** `select_sparse_best` in `crates/ledger/src/best_version.rs` selects one version, here by its mean, and `promote_sparse_best`
counts the remaining reporters only afterwards. That version can never win, and no other is considered.

**Script.** `tests/known_bugs/nodes/departed_reporter_blocks_better_versions.py`.

**Fix.** A version with enough participating reporters takes precedence in the selection of `sparse_best`.
