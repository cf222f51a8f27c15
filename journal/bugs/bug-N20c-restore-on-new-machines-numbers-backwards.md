# N20c: a restore on new machines numbers backwards after an unrecorded one that began ahead of the clock

- **Found by:** A model, as the remainder of N20b.
- **Symptom:** As in N20b, if the node that receives the request is a new machine or cannot write beside its `node.toml`.
- **Cause:** Neither the backup, the directory's history, that node nor the clock shows the earlier restore.
- **Why it is open:** Only the sites know that version, and none is served before the restore. Any fixed margin would apply to both
  restores. Restore from the directory of the last restore, or pass `--version`.
- **Test:** Case N20c, which is expected to fail.
