# OC6: a power loss empties the stripe files of a finished `audit --export`

- **Found by:** A model, as tester.
- **Promise:** OPS-15: exports survive a power loss.
- **Symptom:** After the command has succeeded and the machine loses power, round.json exists and every stripe file is empty.
- **Cause:** `export_stripe` in crates/client/src/admin/round_export.rs did not sync its file.
- **Fix:** It does, before round.json is written.
- **Test:** Case OC6.
- **Cost:** One fsync for each stripe, whose time was not measured.
