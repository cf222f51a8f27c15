# TA9: Reverted versions block full disks permanently

Release 0.4.0 undid this fix: [best versions are never released](../storage-account.md). The rest describes release 0.3.1.

**Found by.** A model, as tester.

**Promise.** CORE-17: a blocked cluster frees space within seconds, keeping pinned versions. docs/study.md says that reverted best versions
are retained, but not that they take precedence over rounds.

**Symptom.** Two reverts each undo the best version, and version 9 is later far better. The disks fill. Submissions get 507 for at least 90
s, while the unpinned versions 1 and 3 stay. The status advises to unpin versions, but lists only the latest as pinned. Turning
`best_metric` off and on releases them, and the submission is accepted.

**Cause.** `iterate_best_versions` in `crates/ledger/src/best_version.rs` makes `reverted_best` and `earlier_reverted_best` required for
ever, and `find_releasable_fresh_base` in `retention.rs` releases no final candidate.

**Script.** `tests/known_bugs/nodes/reverted_versions_fill_disks_permanently.py`.

**Fix.** Once nothing else is releasable, `find_releasable_fresh_base` returns an unpinned reverted version, if every search that has its
score has a result with better values.

**Test.** The script, and `full_disks_release_reverted_best_versions_only_if_the_best_version_is_better` in
`crates/ledger/tests/ledger/evaluations.rs`.

**Cost.** After that release the revert cannot be undone. A reverted version that is at least as good as the best one still stays on full
disks, like the best version itself, because its release would lose the study's best weights after a mistaken revert (TA9b). The fix
also trusted incomplete reports (OF1).

**Changed case.** It first filled the disks 7 MiB beyond their unreserved space. Other history then covered the shortage, and it passed 4
of 4 runs without the fix. It now fills 10 MiB.
