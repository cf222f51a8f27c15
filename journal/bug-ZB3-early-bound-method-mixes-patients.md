# ZB3: early bound method mixes patients (open)

**Found by.** A model, as tester.

**Symptom.** A validation through `compute_loss = model.compute_loss`, bound before the `Site` is opened, is not hidden.

**Cause, by reading.** outside_passes.py:102 wraps instance attributes, so what the unwrapped method writes around `self(...)` counts as the
site's own.

**Fix.** There was no time to try one.

**Test.** Case ZB3 of tests/known_bugs, expected to fail.
