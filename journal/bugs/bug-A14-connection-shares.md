# A14: one caller took all connections

- **Found by** a model, as tester of the HTTP API. For callers without a token it was known as N23.
- **Symptom.** With 1,024 open files, 780 idle connections of one site got every other site a 429.
- **Cause.** The listener had one limit for all callers.
- **Fix.** A connection belongs to the account of its latest authenticated request, or to one anonymous owner. A full listener
  closes the idlest connection of the owner with the most, if that has over 20. An account has at most 512, and the anonymous
  owner 4,096.
- **Test.** `connections_of_one_site_or_without_a_token_get_no_other_site_refused` in crates/cli/tests/end_to_end/limits.rs. The
  other test of that file used this bug to reach the limit, and now uses ten sites.
