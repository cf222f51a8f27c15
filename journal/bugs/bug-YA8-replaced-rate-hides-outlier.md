# YA8: A rate that an empty round has replaced hides an outlier

**Found by.** A model, as tester. A regression of the fix of WA6.

**Promise.** CORE-28, docs/merge.md: a rate that an empty round has replaced raises no limit.

**Symptom.** One round has 100 times the usual `learning_rate`, which the operator corrects in the next, empty round. A site then sends
2,500 times the RMS of its five peers. It is merged, and the status does not report it. It was refused before the fix of WA6.

**Cause.** `find_continued_rate` in `crates/ledger/src/outliers.rs` counts the replaced rate if one round had it throughout, both at the
commit and at the close.

**Script.** `tests/known_bugs/recovery/replaced_rate_hides_outlier.py`.

**Fix.** The replaced rate counts at a commit only if the site's RMS is at most twice its previous, acknowledged one.
