# XA10: A late private pass is charged after a revert

**Found by.** A model, as tester.

**Promise.** PRIV-12, docs/private-training.md: a late pass that no round would accept is withheld, and not charged.

**Symptom.** The operator reverts while a `differential` site's passes overrun their round. The site has polled the round since, but charges
the step, from epsilon 1.2426 to 1.4522, and it is refused as `stale_base`.

**Cause.** `OverrunTracker.predicts_refusal` in `python/moefed/torch/loop/private/release.py` checks `max_staleness` and `final_version`,
but not `republished_version`.

**Script.** `tests/known_bugs/privacy/late_pass_after_revert_is_charged.py`.

**Fix.** It also predicts a refusal for a base below `republished_version`.
