# N20b: a restore numbers backwards after an unrecorded one that began ahead of the clock

- **Found by:** A model, as the remainder of N20.
- **Symptom:** A restore from an older copy of the directory publishes a lower version than the previous restore, whose clock or `--version`
  was ahead of the present.
- **Cause:** A restore knows only its backup, its directory's history and the clock.
- **Why it is open:** None of those shows the earlier restore, and the nodes are empty. Any fixed margin would apply to both restores.
  Restore from the directory of the last restore, or pass `--version`.
- **Test:** Case N20b, which is expected to fail.
