# S13b: a rollback of the whole site and the cluster refunds the budget (no fix is possible)

**Found by.** A model, when it fixed S13.

**Symptom.** The cluster, the state directory and the key's directory return to their backups from after the first of three steps.
The next receipt reports epsilon 1.4522, although three steps had already cost 1.6394.

**Cause.** Those three locations hold the only records of the charges.

**No fix is possible.** After the rollback, every byte that the site can read equals that of a site that was idle since the backup, at a
cluster that was restored. The clock is the same too. A rule that refuses the first site therefore refuses every site after every
restore. Charging each site for all the rounds that could have run since the backup would be sound only with a bound on their number, and the
operator can shorten rounds and start campaigns. A fourth record moves the same limit to a rollback of four locations.

**Test.** Case S13b of tests/known_bugs, expected to fail. Its control keeps `SITE.HASH.charges`, and the site refuses to continue.
