# OF3: a replica with a stale ledger confirms corrupt weights for a revert

- **Found by:** A model, while fixing OF2, and shown in the simulation.
- **Promise:** OPS-17, CORE-12: a revert to lost weights is refused.
- **Symptom:** One replica's ledger stalls at version 0. Four rounds later a stripe of version 0 is corrupt on every replica, and a revert
  to it through the leader succeeds.
- **Cause:** `verify_blobs` in crates/server/src/shard/version_check.rs did not read the weights of the replica's own latest version.
- **Fix:** The request names the blobs that the caller's latest version has too, and the caller's count of actions.
- **Test:** `revert_does_not_trust_a_replica_whose_stale_ledger_has_the_target_as_its_latest_version` in
  crates/server/tests/simulated/damaged_stores.rs.
- **Cost:** The request of `shard/probe-blobs` changes. No release has that method.
