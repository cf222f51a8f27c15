# J2: a restore applies a revert of an earlier cluster

- **Found by:** A model, as tester of the operator's tools.
- **Symptom:** After a second `cluster init`, a restore published version 1's weights instead of version 3's.
- **Cause:** Both clusters had the same version numbers, and the history had no boundary between them.
- **Fix:** That of V8: the second cluster is a next study, and reverts apply only within their study.
- **Test:** `operator_history::init_on_emptied_nodes_keeps_account_states_and_raises_the_version` (end to end).
