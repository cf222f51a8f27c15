# XA4: A revert to a higher version of another branch releases the best version

**Found by.** A model, as tester.

**Promise.** OPS-27, docs/study.md: the best version that the last revert undid is retained.

**Symptom.** The operator reverts to version 0, which publishes 5, then to version 3, which becomes the best, and then to version 5. Version
3 is released at once. After that revert is undone, a worse version is the best.

**Cause.** `exclude_reverted_versions` in `crates/ledger/src/best_version.rs` records the result only if its number exceeds the target's. A
target that itself follows a revert also undoes lower numbers, as `is_reverted` computes.

**Script.** `tests/known_bugs/nodes/revert_to_higher_version_releases_best.py`.

**Fix.** From feature level 4 on, the revert records every result that is no ancestor of its target.
