# T4b: evaluation copy false stale copy (open)

**Found by.** A model, as tester.

**Symptom.** T4b: a model that was trained before `Site` opened is refused, if the round overwrites an earlier evaluation copy.

**Cause, by reading.** `_find_initial_weights` runs its sign test when an outdated copy changes, although nothing read it. The script's
model has a layer with near-zero initial weights; T4's own model is accepted.

**Fix.** There was no time to try one.

**Test.** Case T4b of tests/known_bugs, expected to fail.
