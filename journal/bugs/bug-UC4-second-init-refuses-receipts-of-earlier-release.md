# UC4: a second `cluster init` in a directory of 0.3.0 turns merged receipts into refusals

- **Found by:** A model, as tester.
- **Promise:** BR-10 and CORE-02: a receipt is final unless a restore discarded its round.
- **Symptom:** The operator exports the model with 0.3.0, empties the nodes, and runs `cluster init` of 0.3.1 with that export. `site
  receipts` then shows `refused`, `stale_base` for every submission that the model contains.
- **Cause:** `recreate_cluster` in crates/client/src/admin/study.rs takes `history.get_known_version()` as the final version, and sites
  treat all later rounds as discarded. Release 0.3.0 recorded no published version, so it is 0. By the code, the same holds for all timed
  rounds after the directory's last command.
- **Fix:** `cluster init` reads the version from an exported directory's metadata (UL4). A site also raises the previous study's final
  version to the highest one that it has seen, because the start of a study discards no published round.
- **Test:** Case UC4. The original script still shows the remainder, UC4b.
- **Cost:** None.
