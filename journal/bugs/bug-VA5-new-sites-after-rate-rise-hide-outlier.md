# VA5: New sites after a rise of the rate in an empty round hid an outlier

- **Found by** a model, as tester. A regression of the fix of UA1.
- **Symptom.** `learning_rate` rises tenfold in an empty round, and six sites join four. A delta with 200 times the RMS of all peers is merged
  without a report. A cluster's first round, and the first one after an upgrade, behaved alike.
- **Cause.** `estimate_learning_rate` gave the round's initial rate to a site without a stored rate, so the rise was applied to it twice.
- **Fix.** A new site's rate is inferred from its peers' RMS, so that scaling never lifts its RMS above their reference. A figure of feature
  level 3 counts with the oldest rate. Without any figure, the highest rate applies.
- **Cost.** UJ1b.
- **Tests.** `tests/known_bugs/recovery/new_sites_after_rate_rise_hide_outlier.py`. In crates/ledger/tests/ledger/outliers.rs,
  `new_sites_do_not_multiply_a_rise_in_an_empty_round` and the two tests after it.
