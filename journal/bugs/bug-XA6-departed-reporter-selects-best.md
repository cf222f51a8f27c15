# XA6: A version whose only reporter has left becomes the best

**Found by.** A model, as tester.

**Promise.** OPS-27, docs/study.md: a version with few reporters wins once it has enough reporters among the sites that still take part.

**Symptom.** Five sites report version 0. One reports a slightly better value for version 1 and is revoked, and two others leave. Four
rounds later, `model export --version best` writes version 1, which neither remaining site has reported.

**Cause.** `find_best_by` in `crates/ledger/src/best_version.rs` counts only the participating reporters of the best version, but all
reporters of `sparse_best`.

**Script.** `tests/known_bugs/nodes/departed_reporter_selects_best.py`.

**Fix.** Both versions count only their participating reporters.
