# N20d: a next study numbers backwards after an unrecorded restore that began ahead of the clock

- **Found by:** A model, while fixing N20b.
- **Symptom:** `cluster init` in an older copy of the directory publishes a lower version than that restore.
- **Cause:** As in N20b: the command knows only its directory's history and the clock.
- **Fix:** The node raises the study's first version above the one in its `restored-version.json`. The limit of N20c applies.
- **Test:** Case N20d.
