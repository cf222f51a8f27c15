# O15: records that a restore skipped are reported as not lost

- **Found by:** A model, as tester of operations.
- **Symptom:** The status and `backup repair` reported no loss, while `receipts` failed.
- **Cause:** The restore stored a marker as the record's value, and forgot the correct hash.
- **Fix:** The ledger keeps those keys with their hashes. The status names them, an import with the correct hash replaces the marker, and a
  backup keeps its predecessor's copy.
- **Test:** `records_that_a_restore_skipped_are_named_kept_by_the_next_backup_and_repaired` (simulated nodes).
- **Cost and limits:** Feature level 4, so restores by earlier releases are not covered. A record that was already lost in the backup has no
  hash: `backup repair` lists it, and cannot repair it.
