# DP18: `site log` reported epsilon 0

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** Without `patient-budgets`, the total was 0 below entries of 1.2426.

**Cause.** The total came from that file alone.

**Fix.** It is the maximum over that file, the log's entries and the receipts.

**Test.** `test_log_keeps_its_epsilon_when_the_budgets_are_lost` in python/tests/test_private_rates.py.
