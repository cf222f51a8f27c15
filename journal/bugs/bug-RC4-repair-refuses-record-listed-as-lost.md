# RC4: a repair refuses a record that the restored backup listed as lost

- **Found by:** A model, as tester.
- **Symptom:** A backup lists a record under `lost_records`, and is restored. `backup repair` with an intact copy of that record then
  reports "Still lost", for ever. The restore's output does not name the record.
- **Promise:** OPS-04 and OPS-06; docs/backup.md: `backup repair` copies a lost record from an intact backup.
- **Cause:** A backup stores the hash of the placeholder instead of the lost record's. `import_archive_records` in
  crates/ledger/src/backup.rs then enters the key without a hash, and accepts a repair only for a known hash.
- **Fix:** A page of records gives a caller at feature level 4 the original hash of a lost record. The index keeps it in
  `lost_record_hashes`, and the restore passes it in `damaged_records` and names the record. A backup of an earlier release has no such
  hash, so its lost records still cannot be repaired after a restore. Accepting any value instead would be wrong: an action's key recurs
  after a restore, and an earlier backup may have incomplete receipts or metrics under the same key.
- **Test:** tests/known_bugs/operations/repair_refuses_record_listed_as_lost.py.
  Also `lost_record_is_named_blocks_no_backup_and_is_repaired_from_an_earlier_one`.
