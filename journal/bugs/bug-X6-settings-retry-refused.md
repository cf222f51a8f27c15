# X6: the retry of an executed `update_settings` got 400

- **Found by** a model, as tester of the latest fixes.
- **Symptom:** the retry was refused once an omitted setting had changed. A regression of the fix of K10.
- **Cause:** the node checked omitted settings before the ledger recognized the retry.
- **Fix:** the check is skipped for a request that the ledger has executed.
- **Test:** `retry_of_an_executed_update_returns_its_first_result_after_an_omitted_setting_changed`.
- **Cost:** none.
