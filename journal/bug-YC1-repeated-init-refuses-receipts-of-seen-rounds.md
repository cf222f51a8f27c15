# YC1: a site that misses one study lists merged submissions as refused

- **Found by:** A model, as tester.
- **Promise:** CORE-02, docs/study.md: a submission becomes `stale_base` only if neither the site nor the directory saw its round published.
- **Symptom:** The operator empties the nodes and runs `cluster init` twice before the site connects, as after importing the wrong model.
  The site lists submissions as refused although it downloaded the versions that contain them.
- **Cause:** `write_restores` in crates/client/src/site/restores.rs raises only the entry of the current study's `first_version`, and only
  if the site was in the incarnation directly before it.
- **Script:** tests/known_bugs/operations/repeated_init_refuses_receipts_of_seen_rounds.py.
- **Why it is open:** No fix was tried, and the site alone cannot have one. If the first of the two commands is a restore of a backup of
  version 0 instead, the cluster reports the same `restores`, and the refusals are correct. A fix needs a new field in the ledger, the
  backup and the API that tells earlier starts of studies from restores.
