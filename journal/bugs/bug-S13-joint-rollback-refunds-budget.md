# S13: a joint rollback refunded the budget

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** A restore of the cluster together with an old state directory refunded the charges in between.

**Cause.** Only the state directory and the cluster recorded the charges.

**Fix.** The site keeps the witnessed count beside its key too, and refuses a record with fewer charges. The file is written after the
cluster's witness and before any result is sent.

**Test.** `rolled_back_record_stops_the_site_at_a_cluster_that_has_lost_its_charges` in crates/client/tests/simulated/charges.rs.

**Cost.** One more small synced file write for each witnessed charge.

**Limit.** If the key's directory is rolled back too, as with a whole machine, the site's state equals that of a site that was idle since
the backup, so no rule can refuse only the former (S13b). The same holds if that directory is read-only.
