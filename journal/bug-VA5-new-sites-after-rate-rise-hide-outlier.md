# VA5: new sites after a rise of the rate in an empty round hide an outlier

- **Found by:** A model, as tester.
- **Promise:** CORE-28 and CORE-29; docs/merge.md, rule 7: each figure is stored with the rate that it was trained with.
- **Symptom:** Four sites train at 1e-4. The operator pauses, sets 1e-3 and resumes, and six sites join. A delta with 200 times the RMS of
  all nine peers is accepted, and the status reports nothing. If all ten sites took part earlier, it is refused.
- **Cause:** A regression of UA1. For a site without an earlier figure that has a rate, `estimate_learning_rate` in
  crates/ledger/src/outliers.rs returns `first_rate`, the round's initial rate. `scale_to_rate` then multiplies a figure of the new rate by
  the rise again. By reading, figures from feature level 3 have the same effect.
- **Script:** tests/known_bugs/recovery/new_sites_after_rate_rise_hide_outlier.py.
