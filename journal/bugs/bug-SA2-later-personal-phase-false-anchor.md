# SA2: later personal phase false anchor

**Found by.** A model, as tester.

**Symptom.** A site trains the shared model, and then a personal model with a penalty towards the shared weights, which it does not detach.
`submit` raises `InvalidInputError` for an outdated anchor, although the second phase changes no shared weight. It was accepted before the fix
of S10b.

**Broken promise.** docs/python.md, "Copies of the weights": the refusal is for a delta that would undo other sites' training.

**Cause.** `AnchorObserver._derive_origin` in `anchors.py` records a use as soon as the difference receives a gradient, whether or not a
later update of the parameter applies it. The observer now stays until the submission, so it sees the second phase.

**Script.** tests/known_bugs/training/later_personal_phase_false_anchor.py

**Fix.** A use counts only if a sampled parameter changes after it. A loop that alternates the two phases, and clears that gradient in
between, is still refused until it detaches the shared weights.

**Test.** `test_penalty_gradient_that_no_step_applies_is_no_anchor` in python/tests/test_outdated_copies.py.
