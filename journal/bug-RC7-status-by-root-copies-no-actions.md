# RC7: a status by root copies no actions

- **Found by:** A model, as tester.
- **Symptom:** root runs `moefed status` in a user's deployment directory, as a system cron job or `sudo` would. It succeeds without a
  warning, but copies no action. A restore then reinstates a site that another directory revoked before that command, and the site submits.
  Only the time in the restore's output shows it.
- **Promise:** OPS-07; docs/backup.md: "Every command that reaches the cluster, such as `moefed status`, also copies the actions of other
  directories and of the API." It is the documented way to avoid N2.
- **Cause:** `AdminOptions::connect` in crates/cli/src/admin_options.rs skips the update unless `is_directory_owner`, and logs nothing.
- **Test:** tests/known_bugs/operations/status_by_root_copies_no_actions.py.

Open: not yet attempted.
