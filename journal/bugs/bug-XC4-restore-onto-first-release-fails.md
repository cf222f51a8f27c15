# XC4: a current `moefed` cannot restore onto nodes of 0.1.0

- **Found by:** A model, as tester.
- **Promise:** OPS-05, and step 1 of docs/upgrading.md, which upgrades the operator's `moefed` before the nodes.
- **Symptom:** `backup restore` exits with "version is 0, expected above the backup's version", although no `--version` was given. Nodes of
  0.2.0 and 0.3.0 accept it.
- **Cause:** `plan_restore` in crates/client/src/admin/restore.rs sends version 0 to let the node choose. Release 0.1.0 lacks that
  convention, and the client does not check the nodes' level. One such check before a restore or a creation would also cover XC2 and XC3.
- **Script:** tests/known_bugs/operations/restore_onto_first_release_fails.py.
- **Fix:** After that refusal, the command runs the check of XC3, whose error names the node and the remedy.
- **Test:** Case XC4.
