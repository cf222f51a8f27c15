# VB5: Deleted archive files make backups fail for 5 s per record

**Found by.** A model, as tester.

**Promise.** docs/backup.md: a backup lists a record that every node has lost under `lost_records`. The status says that backups go on.

**Symptom.** Of 300 archive files, 280 are deleted on all running nodes. `backup create` exits with 4 after a minute without progress, in
which only 8 records have counted as lost. Release 0.3.0 completes that backup in 2 s.

**Cause.** The fix of QA4b starts `DELETION_DELAY` for each record at its first read (`record_read` in
`crates/consensus/src/storage/archive_inventory.rs`), also for the records of one pack. `POST /v1/archive` reads four records at a time and
fails at the first unavailable one, so each 20 s resolve only four.

**Script.** `tests/known_bugs/nodes/deleted_archive_files_block_backup.py`.

**Fix.** After a read fails with `NotFound`, the repair task lists the directory and reads every record whose file is absent, so their
delays run concurrently.

**Test.** Case VB5.

**Cost.** The backup still waits for `DELETION_DELAY`. A node fetches all records of temporarily absent files from its peers.
