# UC4: a second `cluster init` in a directory of 0.3.0 turns merged receipts into refusals

- **Found by:** A model, as tester.
- **Promise:** BR-10 and CORE-02: a receipt is final unless a restore discarded its round.
- **Symptom:** The operator exports the model with 0.3.0, empties the nodes, and runs `cluster init` of 0.3.1 with that export. `site
  receipts` then shows `refused`, `stale_base` for every submission that the model contains.
- **Cause:** `recreate_cluster` in crates/client/src/admin/study.rs takes `history.get_known_version()` as the final version, and sites
  treat all later rounds as discarded. Release 0.3.0 recorded no published version, so it is 0. By the code, the same holds for all timed
  rounds after the directory's last command.
- **Script:** tests/known_bugs/operations/second_init_refuses_receipts_of_earlier_release.py.
- **Attempt:** `cluster init` now reads the version from an export's metadata. That fixes exported directories (UL4), but a single exported
  file has no such metadata, so this case still fails.
- **Why it is open:** The nodes are empty, and neither the directory nor that file records the last published version. Nor does the site:
  its state is the same whether or not the round of its last submission was published. Counting no round as discarded would leave `accepted`
  on the open round's submissions, which no model contains. That hides a loss, and is worse.
