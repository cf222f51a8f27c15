# VA6: a withdrawn rate hides an outlier after a revert

- **Found by:** A model, as tester.
- **Promise:** CORE-28 and CORE-29; docs/merge.md: a revert lowers the figures and their rates.
- **Symptom:** After a round at 100 times the usual rate, the operator pauses, reverts, corrects the rate and resumes. A site that keeps the
  harmful rate sends 100 times the RMS of all nine peers. It is accepted, and the status reports nothing. If the correction precedes the
  revert, it is refused.
- **Cause:** A regression of UA1. `revert_sizes` in crates/ledger/src/outliers.rs records the harmful rate in `initial_rates`, and
  `scale_peers` scales every peer to it, although `round resume` replaced it before the round's first period.
- **Script:** tests/known_bugs/recovery/withdrawn_rate_hides_outlier_after_revert.py.
