# XC12: the dashboard's history skips rounds before a restore that repeated a revert

- **Found by:** A model, as tester.
- **Promise:** OPS-31, OPS-01: the history shows the closed rounds, and a backup holds every round's record.
- **Symptom:** A backup of version 3 is restored after a revert to version 1. "Older" leads from the restore to round 1, and omits rounds 2
  and 3, which `round show` still has. If the restore published version 0, there is no such link.
- **Cause:** `fetchRecords` in crates/server/src/dashboard/assets/sources.js continues at the restore's `reverted_to`, instead of at the
  backup's version in `restores` of `GET /v1/round`.
- **Script:** tests/known_bugs/operations/dashboard_skips_restored_rounds.py.
- **Fix:** The history continues at the version that `restores` lists for that round.
- **Test:** Case XC12.
