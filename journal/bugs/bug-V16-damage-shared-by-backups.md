# V16: one flipped byte damages a series of backups

- **Found by:** A model, as tester of recovery.
- **Symptom:** Three backups failed `verify`, and a restore dropped the pinned version. Also listed as N25.
- **Cause:** Backups shared files through hard links.
- **Fix:** A backup copies verified data from its predecessor. Sharing needs `--hard-links`. A shared file is now always fsynced, because an
  interrupted backup may have repaired it without that.
- **Test:** `repeated_backup_downloads_only_what_is_new_or_damaged_and_shares_no_damage` (simulated nodes).
- **Cost and limits:** By default every backup takes its full size on disk. Downloads are unchanged.
