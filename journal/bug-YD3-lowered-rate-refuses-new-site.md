# YD3: a lowered rate in an empty round refuses a new site that had begun to train

- **Found by:** A model, as tester. It is a regression of the fix of YA8, which undoes that of WA6 for a first submission.
- **Promise:** CORE-09: a site on schedule counts in its round.
- **Symptom:** The operator lowers `learning_rate` 100 times in an empty round. A new site that trained at the rate with which the round
  opened commits last, and is refused as an outlier. Its deltas equal those of its peers in the previous round.
- **Cause:** `find_outlier` in crates/ledger/src/outliers.rs counts the replaced rate only for a site with an acknowledged previous size.
- **Script:** tests/known_bugs/recovery/lowered_rate_refuses_new_site.py.
