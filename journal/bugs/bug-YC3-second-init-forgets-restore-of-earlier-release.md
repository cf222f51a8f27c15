# YC3: a second `cluster init` forgets a restore by 0.3.0

- **Found by:** A model, as tester.
- **Promise:** OPS-09, BR-13: submissions after the restored backup answer `stale_base`.
- **Symptom:** Release 0.3.0 restores a backup, and a site lists two discarded submissions as refused. The nodes are emptied and upgraded,
  and `cluster init` runs in the same directory. The site then lists both as `accepted`.
- **Cause:** `recreate_cluster` in crates/client/src/admin/study.rs takes `restores` only from the history's last log, in which 0.3.0
  records none, while `final_version` is the restored version. `write_restores` in crates/client/src/site/restores.rs then drops the site's
  stored entry of that restore.
- **Script:** tests/known_bugs/operations/second_init_forgets_restore_of_earlier_release.py.
- **Fix:** The site keeps a stored restore that the cluster does not report, if the next reported entry continues from that restore's version
  or a higher one. A site that never saw the restore is YC3b.
- **Limit:** If the site also missed a second restore by 0.3.0 that brought those rounds back, it keeps listing them as refused.
- **Test:** Case YC3.
