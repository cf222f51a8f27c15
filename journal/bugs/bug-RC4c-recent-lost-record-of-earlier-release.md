# RC4c: a lost record without a hash cannot be repaired from a copy that is not provably final

- **Found by:** A model, as the remainder of RC4b.
- **Symptom:** `backup repair` reports "Still lost" for an action, or for a record whose finalizing round the copy or the cluster lacks.
- **Cause:** The backup by 0.3.0 that listed the record as lost lacks its hash.
- **Why it is open:** Nothing distinguishes such a copy from an incomplete or unrelated one. Repair before the backup, or create it with
  0.3.1.
- **Test:** Case RC4c, which is expected to fail.
