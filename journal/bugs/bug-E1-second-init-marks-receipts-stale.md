# E1: a second `cluster init` turns merged receipts into refusals

- **Found by:** A model, as tester of the fixes to restores. The release had no such bug.
- **Symptom:** `site receipts` said `stale_base` for a submission of the exported model.
- **Cause:** The fix of V8 counted every round of the last incarnation as discarded.
- **Fix:** Only rounds after the highest version that the directory has seen count so.
- **Test:** `operator_history::init_on_emptied_nodes_keeps_account_states_and_raises_the_version`.
