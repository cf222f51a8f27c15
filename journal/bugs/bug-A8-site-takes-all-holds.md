# A8: one site took all 16 holds

- **Found by** a model, as tester of the API.
- **Symptom.** While a site held 16 old versions, the operator's hold got 204 and had no effect.
- **Cause.** Holds had no account, and the oldest versions won.
- **Fix.** Heartbeats name the accounts. The leader grants each account's oldest version, then each one's second oldest, and so on.
- **Test.** `account_with_every_hold_yields_one_to_another_account_and_is_refused_more` in crates/server/tests/simulated/holds.rs.
- **Cost.** At the limit, the account with the most holds can lose its newest one before its 30 s have passed.
