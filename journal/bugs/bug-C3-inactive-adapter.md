# C3: an inactive adapter was published again in every round

**Found by.** A model, as tester of small clinics.

**Symptom.** One round's training was in the model 1, 2 and 3 times.

**Cause.** Only adapters that were applied at the first step or at the load were zeroed.

**Fix.** Every adapter's start is recorded. A load zeroes each one that started at zero or was applied at the submission, and one that is
switched on later with a product of its own is refused.

**Test.** tests/known_bugs: case C3.
