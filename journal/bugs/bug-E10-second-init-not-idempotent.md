# E10: a second `cluster init` cannot be repeated

- **Found by:** A model, as tester of the fixes to restores. The release had no such bug.
- **Symptom:** Its repetition exited with 3.
- **Cause:** The first call changed the history from which the request is built.
- **Fix:** A repetition uses the history from before the running incarnation.
- **Test:** `operator_history::init_on_emptied_nodes_keeps_account_states_and_raises_the_version`.
