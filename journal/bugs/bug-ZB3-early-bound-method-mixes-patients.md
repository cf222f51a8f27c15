# ZB3: a method that was bound early mixed patients

**Found by.** A model, as tester.

**Symptom.** A validation through `compute_loss = model.compute_loss`, bound before the `Site` was opened, was not hidden.

**Cause.** The wrappers are instance attributes, so what the unwrapped method wrote around `self(...)` counted as the site's own.

**Fix.** Each outermost call looks for such a method on the stack. The changes before and after its pass are then hidden, if they are in
place or have a name that the method or its callees can write. A method that opens the `Site` or starts the private passes is exempt.
The effect of one patient is 0.99.

**Test.** `test_validation_through_a_method_that_was_bound_earlier_is_hidden` in python/tests/test_outside_passes.py, and case ZB3.

**Cost.** The method's start and end cannot be observed, so the site's own change of such state is hidden too, with a warning.
