# XA1: Full disks release the best version while a later one has only some reports

**Found by.** A model, as tester.

**Promise.** OPS-27, CORE-17: the best version is pinned, and full disks keep pinned versions.

**Symptom.** Version 1 is the best. The first of two sites reports a better value for version 4, and the disks fill. Version 1 is released.
The second report makes version 4 the worst, and `model export --version best` writes version 2, whose loss is twice that of version 1.

**Cause.** Only `release_expired_data` in `crates/ledger/src/retention.rs` keeps the open versions that may become the best.
`list_releasable_versions`, `release_versions_early` and `find_releasable_fresh_base` use `iterate_best_versions`
(`crates/ledger/src/best_version.rs`), which yields the current result and `final_best`, but no other open version. By reading, an open
version that loses only for its few reporters is released too.

**Script.** `tests/known_bugs/nodes/full_disks_release_best_open_version.py`.

**Fix.** From feature level 4 on, `best_version/candidates.rs` repeats the selection for each reporter count, without the open versions that
have fewer reporters. Each result is retained, with the best version that loses to it only for its few reporters.

**Cost and limits.** Full disks can have to keep up to three more recent versions. They still release one that loses to a version with at
least as many reporters, although further reports could reverse that. Keeping every scored recent version would stop the rounds instead.
