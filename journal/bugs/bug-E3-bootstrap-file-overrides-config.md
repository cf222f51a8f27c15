# E3: an outdated `bootstrap-tokens.json` overrides a new `node.toml`

- **Found by:** A model, as tester of the fixes to restores. The release had no such bug.
- **Symptom:** A revoked operator's token restored a backup.
- **Cause:** A suspended token was retired, although a suspension can end while the node is down.
- **Fix:** Only rotated and revoked tokens are retired.
- **Test:** `operator_history::node_that_missed_the_end_of_a_suspension_accepts_its_configured_token`.
- **Cost and limits:** After a suspension, an emptied node needs its new `node.toml`.
