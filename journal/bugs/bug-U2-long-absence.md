# U2: a partial mean was drawn as complete after three versions

**Found by.** A model, as tester of the dashboard in a browser.

**Symptom.** A large site's absence looked like an improvement, and its return like a regression.

**Cause.** A site was expected only for three versions after its last report.

**Fix.** A site is expected until it is revoked. Its effect is estimated from its relative distance to the mean when it last reported, so a
typical small site that left marks nothing.

**Test.** crates/cli/tests/end_to_end/dashboard_findings.rs:
`mean_is_partial_throughout_a_large_sites_absence_but_not_a_typical_small_sites`.
