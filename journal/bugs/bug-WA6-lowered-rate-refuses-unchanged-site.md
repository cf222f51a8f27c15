# WA6: a lowered rate in an empty round refuses a site that had begun to train

- **Found by:** A model, as tester.
- **Promise:** CORE-09: a site on schedule counts in its round.
- **Symptom:** The operator lowers `learning_rate` 100 times in an empty round. A site that trained at the rate with which the round
  opened commits last, and is refused as an outlier. It was accepted before the fix of VA6, whose journal file names this cost.
- **Cause:** `scale_peers` in crates/ledger/src/outliers.rs ignores a round's initial rate, even if the earlier rounds had it too.
- **Script:** tests/known_bugs/recovery/lowered_rate_refuses_unchanged_site.py.
- **Fix:** The initial rate counts if the round of the submission's base had it throughout and merged submissions. A revert's round has
  none, so VA6 stays fixed.
