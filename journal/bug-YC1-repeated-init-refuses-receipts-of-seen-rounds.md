# YC1: a site that misses one study lists merged submissions as refused

- **Found by:** A model, as tester.
- **Promise:** CORE-02, docs/study.md: a submission becomes `stale_base` only if neither the site nor the directory saw its round published.
- **Symptom:** The operator empties the nodes and runs `cluster init` twice before the site connects, as after importing the wrong model.
  The site lists submissions as refused although it downloaded the versions that contain them.
- **Cause:** `write_restores` in crates/client/src/site/restores.rs raises only the entry of the current study's `first_version`, and only
  if the site was in the incarnation directly before it.
- **Script:** tests/known_bugs/operations/repeated_init_refuses_receipts_of_seen_rounds.py.
- **Why it is open:** No fix has been attempted yet.
