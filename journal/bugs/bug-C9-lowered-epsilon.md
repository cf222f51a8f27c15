# C9: a running site spent beyond a lowered epsilon

**Found by.** A model, as tester of small clinics.

**Symptom.** The kit said 1.3, and 1.8106 was spent.

**Cause.** The kit was read once.

**Fix.** Each charge reads it again, and takes the lower epsilon and delta. A half-written kit therefore cannot raise
the budget.

**Test.** `test_site_neither_spends_nor_sends_after_epsilon_is_lowered_below_its_spending` in
python/tests/test_private_rates.py.
