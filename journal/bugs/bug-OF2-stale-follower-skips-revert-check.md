# OF2: a follower with a stale ledger reverts to weights that no replica has

- **Found by:** A model, by reading, and shown in the simulation.
- **Promise:** OPS-17, CORE-12: a revert to lost weights is refused.
- **Symptom:** A follower's ledger write stalls, two rounds are published, and the weights of the first are deleted on every replica. A
  revert to that version through the follower succeeds.
- **Cause:** `has_missing_weights` in crates/server/src/shard/version_check.rs checks nothing for a version that the local ledger lacks,
  and a node serves for 10 s after its last read barrier.
- **Fix:** `execute_action` waits for a read barrier before the check.
- **Test:** `follower_with_a_stale_ledger_does_not_revert_to_deleted_weights` in crates/server/tests/simulated/damaged_stores.rs.
- **Cost:** One read barrier for each revert. Such a follower answers `unavailable`, and the client uses another node.
