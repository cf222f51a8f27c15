# OH3: two `cluster init` after an undone restore make an offline site refuse a merged submission

- **Found by:** A model, as tester of the fix of YC1, which was incomplete.
- **Promise:** CORE-02, docs/study.md: a submission becomes `stale_base` only if neither the site nor the directory saw its round published.
- **Symptom:** After an undone restore, a site sees a round that the directory lacks, and misses two `cluster init`. It lists its
  submission as refused.
- **Cause:** `recreate_cluster` in crates/client/src/admin/study.rs took `earlier_first_versions` only from each log's `first_version`. The
  entry of `skip_undone_versions` has no log, so the second command turned it into a restore.
- **Fix:** The directory's copy of a log keeps the cluster's `earlier_first_versions`, and `cluster init` passes them on.
- **Test:** Case OH3.
- **Cost:** One optional field in the history's log files.
