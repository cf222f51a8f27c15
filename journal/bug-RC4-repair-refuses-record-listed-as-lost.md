# RC4: a repair refuses a record that the restored backup listed as lost

- **Found by:** A model, as tester.
- **Symptom:** A backup lists a record under `lost_records`, and is restored. `backup repair` with an intact copy of that record then
  reports "Still lost", for ever. The restore's output does not name the record.
- **Promise:** OPS-04 and OPS-06; docs/backup.md: `backup repair` copies a lost record from an intact backup.
- **Cause:** A backup stores the hash of the placeholder instead of the lost record's. `import_archive_records` in
  crates/ledger/src/backup.rs then enters the key without a hash, and accepts a repair only for a known hash.
- **Test:** tests/known_bugs/operations/repair_refuses_record_listed_as_lost.py.

Open: not yet attempted.
