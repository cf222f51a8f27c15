# SB2: A configured rise of the learning rate refused deferred sites

**Found by.** A model, as tester of the fix of [N13](bug-N12-N13-limits-of-the-outlier-rule.md).

**Symptom.** After a rise of `learning_rate` by a factor of 100, the first third of the deferred submissions were refused as outliers.

**Cause.** The ledger compared the rates of the open round and the previous one. Deferred submissions with the new rate arrive when both have it.

**Fix.** It takes the rates from the base versions: the highest since the site's base, and the one that over a third of the previous round's
submissions reach. A few late peers therefore do not extend the exemption. A released round counts with the rate of the oldest retained one.

**Tests.** `deferred_sites_pass_after_a_rise_of_the_configured_learning_rate_until_their_peers_have_it`, and case SB2.
