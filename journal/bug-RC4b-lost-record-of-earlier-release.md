# RC4b: a record that a backup by 0.3.0 lists as lost cannot be repaired

- **Found by:** A model, as the remainder of RC4.
- **Symptom:** After that backup's restore, `backup repair` with an intact copy reports "Still lost".
- **Cause:** The backup lacks the record's hash.
- **Why it is open:** Without the hash, a repair cannot distinguish the record from an incomplete or unrelated one under the same key (see
  RC4). Repair before the backup, or create it with 0.3.1.
- **Test:** Case RC4b, which is expected to fail.
- **Tried, and undone (e4db91d2):** Accepting a copy whose backup shares a later round with the cluster. Reading that round revealed further
  damage during the repair, so an ordinary `backup repair` failed in tests/promises. A next attempt should read it only for a record without a hash.
