# VB4: A replacement releases old versions before it evicts stalled submissions

**Found by.** A model, as tester.

**Promise.** CORE-17, OPS-12, and docs/runbooks.md: stalled submissions are released first, also for the replacement of a failed node.

**Symptom.** Four sites upload their chunks and never commit. A node dies 11 s later. Its replacement releases versions 1 and 2 and evicts
nothing. Without those uploads it releases nothing.

**Cause.** `is_replacement_blocked` in `crates/server/src/controller/disk_space.rs` requires a move that has begun and reserved space.
Stored chunks prevent the move from beginning, and `free_space_for_replacements` in `placement_space.rs` considers only history.

**Script.** `tests/known_bugs/nodes/replacement_releases_history_before_eviction.py`.

**Attempts.** The leader evicted stalled submissions whenever its plan had a replacement deficit. The script then showed one eviction, but
the same versions were released, probably because nodes delete chunks every 5 s and the release follows after 3 s. With the release delayed
to 8 s after an eviction, one run showed no eviction at all, for an unknown reason. Neither change was kept.

**Fix.** The nodes report stalled submissions only while the leader announces a shortage, which it did not for a replacement. That explains
the run without an eviction. Nodes now report the stored chunks of pending submissions. If the replacement would fit without those, with or
without a release, the leader announces a shortage and evicts the stalled ones. It plans a release only after 12 s, in which any abandoned
upload has stalled, and at least 1.5 s after any other release or eviction, so that the reports reflect it.

**Test.** Case VB4.

**Cost.** While submissions are pending, a replacement that needs a release begins 9 s later.
