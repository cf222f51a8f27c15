# O8: a verified backup with many pins cannot be restored

- **Found by:** A model, as tester of operations.
- **Symptom:** With 24,576 stripes and 44 pins, the restore failed with "the request body exceeds 67108864 bytes".
- **Cause:** Every version's stripe hashes were in one request and one log entry.
- **Fix:** Above 100,000 hashes, each version but the published one is imported in an entry of its own.
- **Test:** `pinned_version_is_restored_from_deferred_stripe_hashes` (simulated nodes). The original script shows that
  the full-size request is accepted, but does not wait for the import.
- **Cost and limits:** Feature level 4.
