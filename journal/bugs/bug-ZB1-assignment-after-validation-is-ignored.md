# ZB1: an assignment after a validation was ignored

**Found by.** A model, as tester.

**Symptom.** The private passes ignored the site's assignment if a validation had left the same value in that attribute.

**Cause.** An overwrite was detected by identity, which misses the same bool, small integer, string or object.

**Fix.** While an object has a hidden attribute, `AssignmentObserver` wraps `__setattr__` of its class, and an assignment outside a pass
ends the hiding. Reverting a pass's writes at its end would be simpler, but would erase the metrics and caches that a validation keeps.

**Test.** `test_assignment_of_the_value_that_a_validation_stored_is_visible` in python/tests/test_outside_passes.py, and case ZB1.

**Limit.** Python reports no store to a dictionary, a global or an instance of a built-in class, so storing the same object there is still
missed. Slots are not observed either.
