# TD1: a change of another setting makes the restore omit a rolled-back one

- **Found by:** A model, as tester.
- **Promise:** OPS-07: a restore repeats the recorded changes of the settings.
- **Symptom:** A rollback of the disks removes a change of `max_token_count`. The operator changes `retained_rounds` and restores a backup.
  The restored cluster has the old `max_token_count`.
- **Cause:** An action carries all settings, so the later one has the old value. A restore applies that action whole.
- **Attempt:** After a rollback, a restore took from each action only the keys in which it differed from its predecessor in the same log.
  That passed this case, but caused PC1 to PC4: it restored settings that no cluster ever had, and made `study start` refuse a final backup.
  It was undone, because with this bug the restored settings are at least those that the cluster had after the operator's last change.
- **Open:** A fix needs each action to record the keys that its command named (see PC3), which changes the protocol and the ledger.
- **Test:** Case TD1, which is expected to fail.
