# DP9: a module in a plain list mixed patients

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** As DP8.

**Cause.** The isolation skipped every `Module` that it met, but visited only the registered ones.

**Fix.** The traversal of DP8. It also starts from the modules that only the callback can reach.

**Test.** python/tests/test_private_isolation.py: `test_all_state_that_the_model_can_reach_is_restored`, whose 12 kinds of state all failed
before the fix.
