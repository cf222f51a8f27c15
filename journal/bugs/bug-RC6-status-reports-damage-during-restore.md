# RC6: the status reports damage during a restore

- **Found by:** A model, as tester.
- **Symptom:** Seconds into an interrupted restore, the status says of a pinned version that is not uploaded yet: "Old data is damaged on
  every replica ... Rounds go on (runbook MoefedCorruptData)". The backup and the disks are intact, and no round runs. That runbook
  says to check and replace disks.
- **Promise:** OPS-30: the status names what is affected.
- **Cause:** `describe_lost_history` in crates/server/src/problems.rs also reports the missing blobs of a cluster that is not open.
- **Fix:** A node reports no lost weights until its ledger is open.
- **Test:** tests/known_bugs/operations/status_reports_damage_during_restore.py.
