# XC10: a damaged archive record does not raise MoefedCorruptData

- **Found by:** A model, as tester.
- **Promise:** OPS-32: the alert fires when "stored data on a node failed its checksum".
- **Symptom:** One node finds a corrupt archive record, logs a warning and fetches it again. `moefed_corrupt_blobs_total` stays 0. In one
  run it also stayed 0 for weights that were damaged while the node was stopped, which the store's recovery skipped as "incomplete or
  corrupt records".
- **Cause:** `list_counters` in crates/server/src/metrics.rs exports only the shard's `corrupt_blob_count`. The damage that
  crates/consensus/src/storage/archive_inventory.rs finds has no counter.
- **Script:** tests/known_bugs/operations/damaged_archive_raises_no_alert.py.
- **Fix:** `moefed_corrupt_blobs_total` also counts the archive records that fail their checksum.
- **Limits:** Store records that the recovery skips at a start are only logged, because an interrupted write looks the same.
- **Test:** Case XC10.
