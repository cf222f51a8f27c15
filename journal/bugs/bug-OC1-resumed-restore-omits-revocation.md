# OC1: a resumed restore omits a revocation that followed its first run

- **Found by:** A model, as tester.
- **Promise:** OPS-07, docs/backup.md: a revocation without a response applies before any site is served.
- **Symptom:** A restore is interrupted, `account revoke` times out because the cluster is not open, and the restore is run again. It prints
  "Could not repeat", and the site is served.
- **Cause:** `restore_cluster` in crates/ledger/src/restore.rs recognized the second request as a retry, and ignored its `later_actions`.
- **Fix:** Until the cluster opens, a retry applies the suspensions, revocations and rotations that follow the last action that the ledger
  has. It skips the rotation of a revoked account, which could precede that revocation. From feature level 4 on.
- **Test:** Case OC1, and `resumed_restore_repeats_each_new_invalidation_once_before_it_opens` (crates/ledger).
- **Limits:** Nodes of release 0.3.0 still ignore those actions, and the output says "Could not repeat".
