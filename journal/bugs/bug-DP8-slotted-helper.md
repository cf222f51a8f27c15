# DP8: a helper with `__slots__` mixed patients

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** One patient moved the published sum by 132 times its bound, through a running maximum.

**Cause.** The isolation saved a list of kinds of state, and only objects with a `__dict__`.

**Fix.** `model_state.py` traverses the model's whole object graph with `gc.get_referents`, and the code that the site wrote. An iterator,
whose state cannot be restored, is refused before a patient is read. Services and libraries' globals end the traversal, because other
threads use them. A fork for each patient would cover those too, but CUDA does not survive a fork. The cost is a copy of the parameters in
the host's memory during the passes.

**Test.** python/tests/test_private_isolation.py: `test_all_state_that_the_model_can_reach_is_restored`, whose 12 kinds of state all failed
before the fix.
