# N12, N13: harmful deltas pass, and honest ones are refused

- **Found by** models, while they designed the rule: see [outliers.md](../outliers.md).
- **Fix.** Declared noise no longer lets deltas pass ([A15](bug-A15-declared-noise-disables-check.md),
  [C18](bug-C18-declared-noise-raises-limit.md)).
- **Fix of N13 for a configured rate.** The ledger ignored the one piece of evidence that precedes the commits: `learning_rate` in
  `training_config`. From feature level 4, deltas that grew by the same factor pass. For that one round, a faulty site whose deltas grew
  no more passes too.
- **Why the rest has no fix within the promises.** Take two runs whose first commit is the same. In one, the later sites send deltas of
  that size, and in the other far smaller ones. N12 and N13 require opposite verdicts in the two runs, and the ledger's state is
  identical until the later sites commit. That leaves these options:

  | Option | What it breaks |
  |---|---|
  | Acknowledge, and omit or scale the submission at the close | P2 and P3: an acknowledged submission counts in full |
  | Refuse, and merge it at the close | P5: a verdict is final, and the site may have sent other input |
  | Withhold the verdict until enough peers have committed | The acknowledgement then depends on other sites. Sites that submit one after another, as in both tests, never get one. With a timeout, both bugs return whenever the peers are later than that |
  | Compare with a fixed size | That is `max_abs_delta`. No default suits every model |

  The close does judge the first commits, and the status names the site and the command that reverts the version.
- **Tests.** `rise_of_the_configured_learning_rate_refuses_only_sites_that_exceed_it` in crates/ledger/tests/ledger/outliers.rs.
  `first_commit_passes_outlier_check.py` and `raised_learning_rate_is_refused.py` in tests/known_bugs/recovery, whose sites change
  their rate without `training_config`, are expected to fail.
