# O10: a restore repeats the actions of an abandoned cluster

- **Found by:** A model, as tester of operations.
- **Symptom:** A rotation from before a rollback reinstated a site that the backup held as revoked.
- **Cause:** Entries named no incarnation. The rotation was also inferred a second time, from the inventory's token.
- **Fix:** Actions of incarnations before the backup's precede it. An inferred rotation never reinstates an account.
- **Test:** `operator_history::restore_repeats_no_action_of_an_abandoned_incarnation` (end to end).
