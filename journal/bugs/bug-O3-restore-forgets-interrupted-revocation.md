# O3: a restore undoes a revocation whose response was lost

- **Found by:** A model, as tester of operations.
- **Symptom:** The revoked site submitted after the restore, and the output was silent.
- **Cause:** The history was written only after the response.
- **Fix:** The action is durable in the history before it is sent, and a later copy of the cluster's log resolves it. A restore names an
  unresolved one, and repeats it if it invalidates a token.
- **Test:** `operator_history::restore_repeats_a_revocation_without_a_response_and_names_a_resumption_without_one` and
  `action_is_not_sent_if_the_history_cannot_be_written` (end to end).
- **Cost and limits:** Such an action fails in a directory that cannot be written. It takes several more requests and fsyncs.
