# A12: a version was released right after its hold was confirmed

- **Found by** a model, as tester of the API.
- **Symptom.** A hold got 204, and the next publication released the version.
- **Cause.** The node answered before a heartbeat had brought the request to the leader.
- **Fix.** The node answers once the ledger has the hold. Otherwise it answers 410 if the version was released, or 409 after 2 s.
- **Test.** `confirmed_hold_outlasts_a_release_that_follows_at_once` in crates/server/tests/simulated/holds.rs.
- **Cost.** The first request waits for a heartbeat and a commit. Downloads run meanwhile.
- **What remains.** A request in the last moments of an earlier hold relies on a heartbeat reaching the leader within 0.5 s.
