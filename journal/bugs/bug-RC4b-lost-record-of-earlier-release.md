# RC4b: a record that a backup by 0.3.0 lists as lost cannot be repaired

- **Found by:** A model, as the remainder of RC4.
- **Symptom:** After that backup's restore, `backup repair` with an intact copy reports "Still lost".
- **Cause:** The backup lacks the record's hash.
- **Fix:** A record of a round, of metrics or of receipts is final 1, 4 or 18 rounds later. If the backup and the cluster have the same
  publication time and hash for that round, the repair sends the record as verified, and the ledger accepts it at feature level 4.
- **Test:** Case RC4b, which also checks that an incomplete copy is refused.
- **Cost and limits:** `PUT /v1/archive/{key}` gains `is_verified` and a read barrier. RC4c remains.
- **First attempt (e4db91d2, undone):** It read the finalizing round of every lost record. That revealed further damage, so an ordinary
  `backup repair` failed in tests/promises. The round is now read only for a record whose hash the cluster lacks.
