# OC8: a restore repeats the settings of a trial cluster of 0.3.0

- **Found by:** A model, as tester. It is the limit of E8, for settings and suspensions.
- **Promise:** OPS-01, OPS-07: a restore repeats only the actions that followed the backup.
- **Symptom:** 0.3.0 changes a setting in a trial cluster, creates the cluster again and backs it up. If the restore is the first command of
  0.3.1, it repeats that change, and its output says so.
- **Cause:** 0.3.0 records neither its `cluster init` nor an action's cluster. `select_repeated_actions` in
  crates/client/src/admin/restore.rs applies `may_precede` only to the end of a study and its resumption.
- **Script:** tests/known_bugs/operations/restore_applies_setting_of_trial_cluster.py.
- **Why it is open:** No fix was tried. By reading, a change that a rollback of the disks removed, or one after a clock was set back, leaves
  the same history and must be repeated, as in XC9. `moefed status` of 0.3.1 before the cluster is lost avoids the bug.
