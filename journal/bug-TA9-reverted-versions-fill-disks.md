# TA9: Reverted versions block full disks permanently

**Found by.** A model, as tester.

**Promise.** CORE-17: a blocked cluster frees space within seconds, keeping pinned versions. docs/study.md says that reverted best versions
are retained, but not that they take precedence over rounds.

**Symptom.** Two reverts each undo the best version, and version 9 is later far better. The disks fill. Submissions get 507 for at least 90
s, while the unpinned versions 1 and 3 stay. The status advises to unpin versions, but lists only the latest as pinned. Turning
`best_metric` off and on releases them, and the submission is accepted.

**Cause.** `iterate_best_versions` in `crates/ledger/src/best_version.rs` makes `reverted_best` and `earlier_reverted_best` required for
ever, and `find_releasable_fresh_base` in `retention.rs` releases no final candidate.

**Script.** `tests/known_bugs/nodes/reverted_versions_fill_disks_permanently.py`.
