# SB2: A configured rise of the learning rate refuses deferred submissions

**Found by.** A model, as tester.

**Symptom.** `learning_rate` in `training_config` rises 100 times, and the sites' submissions are deferred. Three of ten are refused as
outliers. docs/merge.md, rule 7, says that no site loses a round to such a rise.

**Cause.** `scale_to_previous_rate` (crates/ledger/src/outliers.rs) compares the open round's rate with the previous round's. A deferred
submission was trained at the rate of the round after its base, so the larger deltas arrive when the two rates are equal again.

**Test.** Case SB2, tests/known_bugs/recovery/configured_rate_refuses_deferred_sites.py.

Open: not yet attempted.
