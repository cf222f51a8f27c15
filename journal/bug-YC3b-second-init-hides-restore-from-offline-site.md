# YC3b: a second `cluster init` hides a restore by 0.3.0 from an offline site

- **Found by:** A model, while fixing YC3.
- **Promise:** OPS-09, BR-13: submissions after the restored backup answer `stale_base`.
- **Symptom:** As in YC3, but the site does not connect between the restore and `cluster init`. It lists a discarded submission as `accepted`.
- **Cause:** `recreate_cluster` in crates/client/src/admin/study.rs takes `restores` from a copy of the log, which 0.3.0 does not write.
- **Script:** tests/known_bugs/operations/second_init_hides_restore_from_offline_site.py.
- **Why it is open:** No fix has been attempted. The history of 0.3.0 has the restore's version but not the backup's, and a guess of that
  would refuse merged submissions.
