# YA1: An undone revert releases the version that an earlier revert published

**Found by.** A model, as tester.

**Promise.** OPS-13, docs/history.md: the version that a revert publishes stays as long as any that it undid.

**Symptom.** Round 32 is reverted, which publishes version 33. A mistaken revert to version 0 is undone at once, but releases version 33. At
version 56, a revert past round 40 discards 21 good rounds, against a limit of 16.

**Cause.** `find_revert_target` in `crates/ledger/src/best_version.rs` returns nothing while the version is reverted, so `thin_versions`
drops it at the mistaken revert.

**Script.** `tests/known_bugs/nodes/undone_revert_thins_republished_version.py`.

**Fix.** The rule of XA5 also covers the history before the last revert. Two mistaken reverts in a row remained as YA1b.
