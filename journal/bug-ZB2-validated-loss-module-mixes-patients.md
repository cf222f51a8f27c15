# ZB2: validated loss module mixes patients (open)

**Found by.** A model, as tester.

**Symptom.** What a validation before the first step writes to a loss module outside the model is not hidden.

**Cause, by reading.** outside_passes.py:45,82: the callback's modules become roots only at the first private call, so the value is then the
baseline of every step.

**Fix.** There was no time to try one.

**Test.** Case ZB2 of tests/known_bugs, expected to fail.
