# OM4: the first step after a rollback has no records if the undone steps met the floors (open)

- **Found by:** a model, as tester of OB9's fix. With hooks, the code before that fix has it too. For manual routing, see OP3.
- **Promise:** PRIV-15: training is withheld only until 64 records have reached it.
- **Symptom:** After a trial, one step accumulates the gradients of 1,024 patients. The round is withheld with "0 of 64 records".
- **Cause:** By the code, a pass collects no records while its meter's sets are full, and the rollback is detected only at the step.
- **Open:** No fix was tried, because no time remained to test one.
- **Script:** tests/known_bugs/training/first_step_after_rollback_has_no_records.py.
