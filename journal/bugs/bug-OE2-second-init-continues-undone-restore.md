# OE2: a second `cluster init` continues an undone restore

- **Found by:** A model, while fixing TC2b.
- **Promise:** CORE-02 and OPS-09: a receipt is `stale_base` exactly if its round was discarded.
- **Symptom:** The operator restores a backup, returns to the old disks, runs rounds there, and then runs `cluster init` on emptied nodes.
  Sites list the old cluster's merged submissions after that backup as refused, and those of the undone restore as accepted.
- **Cause:** `recreate_cluster` in crates/client/src/admin/study.rs took the final version and the restores from the highest incarnation,
  and not from the one that answered last.
- **Fix:** It continues the incarnation that answered last, unless the model's directory was exported from the restored cluster. The
  request inserts a study without rounds above every known version. Without that entry, a node would take the restore in its
  `restored-version.json` for one that the caller has no record of (YC2), and apply it again.
- **Test:** Case OE2.
- **Cost and limits:** `restores` has one more entry. The directory knows of a return of disks only from a command that reached them, so
  `moefed status` must precede the emptying of the nodes, as docs/study.md says.
