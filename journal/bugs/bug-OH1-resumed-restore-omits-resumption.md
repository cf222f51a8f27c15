# OH1: a resumed restore repeats a suspension without its resumption

- **Found by:** A model, as tester of the fix of OC1, which caused it.
- **Promise:** OPS-07, docs/backup.md: later changes to accounts apply.
- **Symptom:** A restore begins in an older copy of the directory, is interrupted, and is run again in the current one. A site that was
  suspended and resumed after the backup stays suspended, and the output says "Could not repeat".
- **Cause:** `repeat_new_invalidations` in crates/ledger/src/restore.rs dropped every resumption.
- **Fix:** It keeps a resumption if the account is active before the request, so the resumption can end only a suspension of that request.
- **Test:** Case OH1, and `resumed_restore_repeats_each_new_invalidation_once_before_it_opens` (crates/ledger).
- **Cost and limits:** No cost. A suspension from the backup or the first run may be newer, so it stays, and the output says so.
