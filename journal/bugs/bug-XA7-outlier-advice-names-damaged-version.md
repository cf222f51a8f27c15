# XA7: The status advises a revert to a version that contains the site's outliers

**Found by.** A model, as tester.

**Promise.** CORE-29, runbook MoefedOutlierMerged: the status names the last version without the merged outlier.

**Symptom.** One of two sites sends deltas 1,000 times too large in six rounds, and all are merged. The status says that `moefed model
revert --version 2` undoes it, although versions 1 and 2 contain that site's outliers.

**Cause.** `review_round_sizes` in `crates/ledger/src/outliers.rs` drops each round's entry after four closes, and `list_merged_outliers`
takes the first remaining round for the site's first. By reading, `describe_merged_outliers` in `crates/server/src/problems.rs` can also
name a released version, and undoing a revert does not restore the report.

**Script.** `tests/known_bugs/nodes/outlier_advice_names_damaged_version.py`.

**Fix.** From feature level 4 on, a site's first merged outlier stays in the ledger for as long as a later one is reported.
