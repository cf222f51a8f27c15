# B5: no token count was an outlier among private sites

- **Found by** a model, as tester of the fixes. No release had it.
- **Symptom.** 4,000,000,000 tokens were accepted beside peers of 1,000.
- **Cause.** The fix of DP2 raised the count reference to 2,000,000, which the default factor takes beyond any count of one expert.
- **Fix.** The minimum reference is 10,000. A site with over 100,000,000 tokens whose only peers are tiny clinics needs a higher
  `outlier_count_factor`.
- **Test.** `huge_count_is_refused_among_private_sites` in crates/ledger/tests/ledger/outliers.rs.
