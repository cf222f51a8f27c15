# YA6: Undoing a revert refuses unchanged sites if a revert published the target

**Found by.** A model, as tester.

**Promise.** CORE-28, docs/merge.md: undoing a revert within 16 rounds of the new target raises the figures again.

**Symptom.** After a warm-up of 64 times, the operator reverts one round, which publishes version 7. A mistaken revert to version 0 is
undone with `--version 7`. The first two of six sites are refused as `outlier`.

**Cause.** `restore_references` in `crates/ledger/src/outlier_rule.rs` looks up the target's references, which only a close records. It does
not follow a republished version to its revert's target.

**Script.** `tests/known_bugs/nodes/revert_to_republished_version_refuses_sites.py`.

**Fix.** The references of a version that a revert published are those of that revert's target.
