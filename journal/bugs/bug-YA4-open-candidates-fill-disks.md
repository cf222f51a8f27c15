# YA4: Open versions with more reporters block full disks permanently

**Found by.** A model, as tester. A regression of the fix of XA1.

**Promise.** CORE-17: a blocked cluster frees space within seconds, keeping pinned versions.

**Symptom.** Versions 1 to 4 improve steadily and have five, four, three and three reporters. The disks fill. Every submission gets 507, and
the status advises to unpin versions, but lists only the latest as pinned. Before the fix of XA1, versions 0 to 2 were released and the
submission was accepted.

**Cause.** `select_candidates` in `crates/ledger/src/best_version/candidates.rs` requires one open version for each reporter count. They
stay open until a publication, which the shortage prevents, and no last resort releases them.

**Script.** `tests/known_bugs/nodes/open_candidates_fill_disks_permanently.py`.

**Fix.** Once no round and no other version is releasable, full disks release the open candidates. A stop of all rounds would be worse.

**Changed case.** It first left 2 MiB free. Even all history then barely covered the shortage: the control failed in 8 of 10 runs, also on
builds from before XA1. It now leaves 4 MiB, with which it fails without the fix and its control passes.
