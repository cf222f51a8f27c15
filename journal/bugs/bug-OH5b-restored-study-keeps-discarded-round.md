# OH5b: a site keeps `accepted` for a round of the returned earlier study after a restore of the next one (open)

- **Found by:** A model, as tester, by reading. A model reproduced it while fixing OH5.
- **Promise:** CORE-02: a receipt is `stale_base` exactly if its round was discarded.
- **Symptom:** Study 2 starts, the disks of study 1 return and publish a round, and study 2 is restored. A site that saw that round and
  then connects keeps `accepted`.
- **Cause:** `write_restores` in crates/client/src/site/restores.rs raises the entry of a study's start to the highest version that the site
  has seen. It cannot tell a round before that start from one after it.
- **Script:** tests/known_bugs/operations/restored_study_keeps_discarded_round.py.
- **Not tried:** The cluster could report which starts came from a finished backup, whose final version is exact. That changes the ledger,
  the backup and `/v1/round`.
