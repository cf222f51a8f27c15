# UA6: A configured rise of the learning rate refuses punctual sites beside deferred ones

**Found by.** A model, as tester.

**Promise.** docs/merge.md, outlier rule 7: no site loses a round to a configured rise (CORE-28, CORE-29).

**Symptom.** Two of five sites are on time and three are deferred. After a rise of 100 times, the two pass in the first round and are
refused as `outlier` in the second. After the first, the status also names both as merged outliers, and advises a revert.

**Cause.** `find_previous_rate` in `crates/ledger/src/outliers.rs` counts the site's own submission and uses another rank than
`Peers::find_reference`, so the exemption ends before the reference has risen. `review_round_sizes` does not apply rule 7 at all.

**Script.** `tests/known_bugs/recovery/configured_rate_refuses_punctual_site.py`.

**Fix.** As for UA1, each peer's figures are scaled from their own rate before the reference is selected, so no second rank exists, and the
peers of the open round count too. The commit and the close both call `scale_peers`.

**Tests.** Case UA6, and `configured_rise_refuses_and_reports_no_site_in_any_mix_of_punctual_and_deferred_sites`.

**Cost.** That of UA1. After a rise, the `reference` of a receipt is the scaled one.
