# X5: the retry of an action whose record was repaired ran again

- **Found by** a model, as tester of the latest fixes.
- **Symptom:** a retried suspension took effect again after `backup repair` had supplied its record.
- **Cause:** imported records were indexed only before the cluster opened.
- **Fix:** repaired records of actions and rounds are indexed too.
- **Test:** `executed_request_has_no_further_effect_after_the_repair_of_its_record`.
- **Cost:** none.
