# OH6: a site of 0.3.0 keeps `accepted` for a round of an undone restore

- **Found by:** A model, as tester of the fix of OE2, which caused it.
- **Promise:** CORE-02, docs/study.md: sites list the submissions of the undone restore as `stale_base`.
- **Symptom:** The undone restore has published a round that the directory lacks. After `cluster init`, a site of 0.3.0 keeps `accepted` for it.
- **Cause:** `skip_undone_versions` in crates/client/src/admin/study.rs put its entry at the known version plus 1, which is that round's
  number, so the round did not lie below the entry.
- **Fix:** The entry is at least the Unix time at which the directory last copied a log. That exceeds every undone version, is the same for
  a repeated command, and keeps the next study from starting ahead of the clock, which adding a constant would not.
- **Test:** Case OH6.
- **Cost:** None.
