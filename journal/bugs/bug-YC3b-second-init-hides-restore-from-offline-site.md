# YC3b: a second `cluster init` hides a restore by 0.3.0 from an offline site

- **Found by:** A model, while fixing YC3.
- **Promise:** OPS-09, BR-13: submissions after the restored backup answer `stale_base`.
- **Symptom:** As in YC3, but the site does not connect between the restore and `cluster init`. It lists a discarded submission as `accepted`.
- **Cause:** `recreate_cluster` in crates/client/src/admin/study.rs takes `restores` from a copy of the log, which 0.3.0 does not write.
- **Script:** tests/known_bugs/operations/second_init_hides_restore_from_offline_site.py.
- **Why it is open:** No file has the backup's version. Two runs with 0.3.0 restored a backup from before the submission and one from after
  it. In both, the only change outside the data directories was the entry `{"format":1,"action":null,"restored_version":N}`, where N
  is the Unix time. The site is offline and the nodes are then emptied, so `cluster init` has the same input in both runs, while the
  correct verdicts differ. Refusing every earlier receipt would make all merged submissions of the study wrong instead of the few
  after the backup.
- **Not tried:** Nodes that ran 0.3.1 before they were emptied have that restore in `restored-version.json`, which `create_cluster` uses
  only above the caller's final version. In that case `moefed status` of 0.3.1 in the directory avoids the bug as well.
