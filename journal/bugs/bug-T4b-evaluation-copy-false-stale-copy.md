# T4b: evaluation copy false stale copy (open)

**Found by.** A model, as tester.

**Symptom.** T4b: a model that was trained before `Site` opened is refused, if the round overwrites an earlier evaluation copy.

**Cause, by reading.** `_find_initial_weights` assumes that the weights at the first load are random. The script's
model has a layer with near-zero initial weights; T4's own model is accepted.

**Fix.** Attempted, and undone. Running the sign test only if an exact outdated copy had changed accepted a real anchor in half precision,
and a silent wrong model is worse than this refusal.

**Test.** Case T4b of tests/known_bugs, expected to fail.
