# OH5: a site keeps `accepted` for a round that the restore of the next study discards

- **Found by:** A model, as tester of the fix of YC1, which caused it.
- **Promise:** CORE-02: a receipt is `stale_base` exactly if its round was discarded.
- **Symptom:** Study 2 starts, the disks of study 1 return and publish a round, study 2 is restored, and study 3 starts. A site that saw
  that round and was then offline keeps `accepted`.
- **Cause:** `earlier_first_versions` listed the start of study 2, so the site took it for one that discards no published round.
- **Fix:** `import_next_model` in crates/client/src/admin/study.rs omits a start if the history shows that the incarnation before it has
  executed an action since, and has a version above its entry.
- **Test:** Case OH5.
- **Cost and limits:** No cost. The cluster cannot correct a start that it already reports, so the site still keeps `accepted` if it connects
  before study 3, or if the restored backup is of a study after study 2. That is OH5b.
