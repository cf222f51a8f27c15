# N20b: a restore numbers backwards after an unrecorded one that began ahead of the clock

- **Found by:** A model, as the remainder of N20.
- **Symptom:** A restore from an older copy of the directory publishes a lower version than the previous restore, whose clock or `--version`
  was ahead of the present.
- **Cause:** A restore knows only its backup, its directory's history and the clock.
- **Fix:** Each node records the highest version that a restore or a study began with in `restored-version.json`, beside `node.toml`. The
  node that receives a restore counts it as a known version.
- **Test:** Case N20b.
- **Cost and limits:** One more file on each node. A `--version` at or below the recorded one is refused. N20c remains.
