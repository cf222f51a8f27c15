# UJ1b: A rise of the rate in a cluster's empty first round can refuse sites in the second

Fixed in release 0.4.0 for sites that [declare their configuration](../declared-configuration.md). The rest describes release 0.3.1.

- **Found by** a model, while fixing VA5.
- **Symptom.** As in UJ1, if no site has an earlier figure. The first rounds after a restore or an upgrade stay fixed.
- **Cause.** A manifest does not declare its rate, and the first figures cannot be compared with any other. They get the highest rate.
- **Tried.** The fix of UJ1 assumed the initial rate, which merges outliers if the sites used the new one (VA5). The ledger sees the same
  ratios in both cases, so a fix of both needs a declared rate. A merged outlier is worse than a false refusal.
- **Why no rule in the ledger can fix it.** Round 1 has deltas of size `s`, and the first commit of round 2 has `100 s`. If round 1 used the
  old rate, that commit is valid. If it used the new rate, on a model with 100 times smaller steps, the commit is an outlier. The two logs
  are equal.
- **Test.** `configured_rise_in_an_empty_first_round_refuses_no_site` in crates/ledger/tests/ledger/outliers.rs is expected to fail.
