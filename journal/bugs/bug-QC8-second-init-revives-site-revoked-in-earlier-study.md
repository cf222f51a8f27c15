# QC8: a second `cluster init` reactivated a site that was revoked in an earlier study

- **Found by:** A model, as tester.
- **Symptom:** The site submitted again, although this directory had just listed it as revoked.
- **Cause:** The history held actions only, and no action records the accounts that a study inherits.
- **Fix:** The log copy of each later incarnation stores the accounts.
- **Test:** `init_keeps_the_account_states_and_tokens_that_a_study_inherited` (end to end), and case QC8.
- **Cost and limits:** `GET /v1/accounts`, which only operators can read, adds `token_hash`, and log copies add `accounts`. Nodes before
  0.3.1 report states only, so inherited tokens are learned after the upgrade.
