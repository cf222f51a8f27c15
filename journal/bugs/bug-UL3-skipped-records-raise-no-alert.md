# UL3: records that a restore skipped do not raise MoefedArchiveRecordsLost

- **Found by:** A model, as tester, together with UC7.
- **Symptom:** `moefed_archive_lost_records` stays 0 after the restore of a damaged backup.
- **Cause:** The gauge omitted `Ledger::get_lost_records`.
- **Fix:** It includes the skipped records that the status names.
- **Test:** Case UL3.
- **Cost:** Without an intact backup, that warning never ends.
