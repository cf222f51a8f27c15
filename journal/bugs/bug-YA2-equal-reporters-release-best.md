# YA2: Full disks release the best version while a later one leads with as many reporters

**Found by.** A model, as tester.

**Promise.** OPS-27, CORE-17: the best version is pinned, and full disks keep pinned versions.

**Symptom.** Sites s0 and s1 report version 1 as the best. Version 4 leads with the reports of s0 and s2, and the disks fill. Version 1 is
released. The report of s1 makes version 4 the worst, and the best is version 2, whose loss is twice that of version 1.

**Cause.** `select_candidates` in `crates/ledger/src/best_version/candidates.rs` keeps an open runner-up only if it has more reporters than
the leader, although any reporter that the leader lacks can reverse their order.

**Script.** `tests/known_bugs/nodes/full_disks_release_best_with_equal_reporters.py`.

**Fix.** The best version with a reporter that an open result lacks is a candidate too.
