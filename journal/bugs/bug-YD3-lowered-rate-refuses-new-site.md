# YD3: a lowered rate in an empty round refuses a new site that had begun to train

- **Found by:** A model, as tester. It is a regression of the fix of YA8, which undoes that of WA6 for a first submission.
- **Promise:** CORE-09: a site on schedule counts in its round.
- **Symptom:** The operator lowers `learning_rate` 100 times in an empty round. A new site that trained at the rate with which the round
  opened commits last, and is refused as an outlier. Its deltas equal those of its peers in the previous round.
- **Cause:** `find_outlier` in crates/ledger/src/outliers.rs counts the replaced rate only for a site with an acknowledged previous size.
- **Script:** tests/known_bugs/recovery/lowered_rate_refuses_new_site.py.
- **Fix:** The replaced rate also counts if the RMS is at most twice the peers' reference at that rate, adjusted for the site's tokens. Deltas
  of that size were merged in the previous round, so YA8 stays fixed.
- **Tests:** Case YD3, and `fall_in_an_empty_round_refuses_a_new_site_only_if_it_exceeds_its_peers_at_the_previous_rate` in
  crates/ledger/tests/ledger/outliers.rs.
- **Cost:** A faulty delta of that size is merged in that one round. A new site with a larger one is still refused.
