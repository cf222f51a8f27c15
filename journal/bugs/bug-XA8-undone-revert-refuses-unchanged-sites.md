# XA8: After a revert is undone, sites with unchanged deltas are refused as outliers

**Found by.** A model, as tester.

**Promise.** CORE-28, docs/merge.md: a revert lowers the figures to the references of its target.

**Symptom.** Six sites' deltas grow 64 times in a warm-up of their own, and then stay for three rounds. The operator reverts to version 0
and undoes that at once. The first two sites are refused as `outlier`, with the same deltas as at the target.

**Cause.** `record_revert` in `crates/ledger/src/outlier_rule.rs` only lowers the sites' figures. The second revert leaves them at the
references of round 1, although `references` still has those of its target.

**Script.** `tests/known_bugs/nodes/undone_revert_refuses_unchanged_sites.py`.

**Fix.** From feature level 4 on, a revert to an undone version raises the figures to the references of that version's round.

**Limit.** The ledger keeps the references of 16 rounds. After a longer time, such a rise is the one of N13.
