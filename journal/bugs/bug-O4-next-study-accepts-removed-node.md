# O4: the next study accepts a removed node's certificate

- **Found by:** A model, as tester of operations.
- **Symptom:** After `study start`, the peer port answered a removed node with 200.
- **Cause:** `PreviousStudy` had no former nodes.
- **Fix:** It has them, from the same function as a restore.
- **Test:** `operator_history::next_study_fences_replaced_nodes_and_they_stay_fenced_after_a_restart` (end to end). The certificate check
  reads the same list.
- **Cost and limits:** Feature level 4.
