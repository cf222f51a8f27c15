# H2: the close did not wait for a site that had a refusal

- **Found by** a model, as tester of client histories.
- **Symptom.** After a revert, a site that was refused as `stale_base` submitted again during a short outage, and was deferred.
- **Cause.** A site counted as having begun if it had any history for the base, even one of refusals only.
- **Fix.** A site is absent unless it has a pending or an acknowledged submission.
- **Test.** `close_after_an_outage_waits_for_a_site_that_has_only_a_refusal` in crates/server/tests/simulated/close_delay.rs.
