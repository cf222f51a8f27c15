# S2: state in a helper's helper, a closure or a global mixed patients

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** As DP8.

**Cause.** The isolation ended at a module's direct helpers.

**Fix.** The traversal of DP8. A plain attribute that a pass outside the private loop changes, as in validation, has another cause and is
S2b.

**Test.** python/tests/test_private_isolation.py: `test_all_state_that_the_model_can_reach_is_restored`, whose 12 kinds of state all failed
before the fix.
