# YC2: a second `cluster init` after an unrecorded restore leaves discarded submissions `accepted`

- **Found by:** A model, as tester.
- **Promise:** OPS-09, BR-13: submissions after the restored backup answer `stale_base`.
- **Symptom:** A site sees two rounds published. Another directory restores a backup from before them, and the first directory then runs
  `cluster init` on emptied nodes. The site, which did not connect in between, lists both submissions as `accepted`, although no model
  contains them.
- **Cause:** A regression of UC4. `write_restores` in crates/client/src/site/restores.rs raises the final version to the site's high-water
  mark if neither side knows a restore. The node knows of it from `restored-version.json`, but `create_cluster` in
  crates/server/src/api/administration.rs uses that only for the first version.
- **Script:** tests/known_bugs/operations/second_init_accepts_receipts_of_discarded_rounds.py.
- **Fix:** If the node's recorded version exceeds the request's final version, the new ledger lists it as a restore of that final version.
- **Test:** Case YC2.
- **Limits:** A node without `restored-version.json` does not know that restore either (N20c).
