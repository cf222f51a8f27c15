# XE2b: a request that waited for the ledger was served from before a restore

**Found by.** A model, with seed 9004405 of the simulation's `--restores` mode at fe61db7, 1 of 10,000.

**Symptom.** An emptied member joined the unreached majority of an earlier restore, and answered one request with their version (P4).

**Cause.** The checks of `min-restored-version`, of `node.toml` and of the client's `moefed-restored-version` ran only when a request
arrived. A node without a ledger passes them all. The request then waited for the ledger, and was served from the old one.

**Fix.** The checks run again after that wait. With only this change, the seed passes at fe61db7. Its log also showed that the nodes of an
earlier restore send notices, which could lower `min-restored-version`. The node now keeps the higher version.

**Test.** `request_that_waits_for_the_ledger_is_not_served_from_an_old_one` and
`notice_of_an_earlier_restore_does_not_lower_the_minimum_version` in crates/server/tests/simulated/fencing.rs.

**Cost.** A second check of each request.
