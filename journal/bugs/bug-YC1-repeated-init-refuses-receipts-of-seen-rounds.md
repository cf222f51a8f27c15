# YC1: a site that misses one study lists merged submissions as refused

- **Found by:** A model, as tester.
- **Promise:** CORE-02, docs/study.md: a submission becomes `stale_base` only if neither the site nor the directory saw its round published.
- **Symptom:** The operator empties the nodes and runs `cluster init` twice before the site connects, as after importing the wrong model.
  The site lists submissions as refused although it downloaded the versions that contain them.
- **Cause:** `write_restores` in crates/client/src/site/restores.rs raises only the entry of the current study's `first_version`, and only
  if the site was in the incarnation directly before it.
- **Script:** tests/known_bugs/operations/repeated_init_refuses_receipts_of_seen_rounds.py.
- **Fix:** The site alone cannot tell an earlier study's start from a restore. The request that starts a study therefore lists those
  starts in `earlier_first_versions`, from the history or the backup. The ledger, its backups and `/v1/round` keep the list, and the site
  raises the entry that directly follows its own incarnation if that began a study.
- **Test:** Cases YC1 and YC1b. The second adds a `study start`, a restore, and a discarded round that must stay refused.
- **Cost:** One optional field in those four formats, from feature level 4 on.
- **Limits:** A start that the directory has no log of, or that only a backup by 0.3.0 lists, still counts as a restore.
