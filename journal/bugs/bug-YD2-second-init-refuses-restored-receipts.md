# YD2: a second `cluster init` after an unrecorded restore turns backed-up receipts into refusals

- **Found by:** A model, as tester. It is a regression of the fix of YC2, which undoes that of UC4 in this case.
- **Promise:** OPS-09: backed-up submissions keep their receipts.
- **Symptom:** A site sees two rounds published. Another directory backs up both and restores them. The first directory then runs
  `cluster init` with an export of that model. The site, which did not connect in between, lists both submissions as `refused`.
- **Cause:** `create_cluster` in crates/server/src/api/administration.rs takes the caller's last known version as the version of the
  unknown restore's backup. `restored-version.json` (restored_version.rs) does not record the true one.
- **Script:** tests/known_bugs/operations/second_init_refuses_receipts_of_restored_rounds.py.
- **Fix:** After a restore, `restored-version.json` also holds the ledger's restores, and the new study takes those.
- **Limit:** If the unrecorded event is the start of a study, the caller's last known version still counts (UC4b, YC1).
- **Test:** Case YD2.
