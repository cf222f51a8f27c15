# XC9: a second `cluster init` repeats a revocation from an earlier release's trial cluster

- **Found by:** A model, as tester.
- **Promise:** OPS-24, docs/study.md: a second `cluster init` keeps accounts, suspensions and revocations.
- **Symptom:** With 0.3.0, the operator revokes a site in a trial cluster, and creates the cluster again, in which the site is active. After
  the upgrade, a second `cluster init` revokes that site.
- **Cause:** `list_accounts` in crates/client/src/admin/history.rs applies every `HistoryEntry::Unpositioned`, even one that a later
  complete copy of the log lacks. `update_history` in crates/client/src/admin/recording.rs stores the cluster's accounts only for
  incarnations above 0.
- **Script:** tests/known_bugs/operations/second_init_applies_trial_revocation.py.
- **Tried and undone:** `list_accounts` ignored an unpositioned action that a later complete copy of the log lacks. A rollback of the disks
  under 0.3.0 leaves the same history, and a tester's revocation was then dropped. A revived token is worse than a revoked active site.
- **Test:** Case XC9, expected to fail.
