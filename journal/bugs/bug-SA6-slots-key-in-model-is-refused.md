# SA6: slots key in model is refused

**Found by.** A model, as tester.

**Symptom.** A model looks up one of its attributes in a dictionary. The attribute's class has `__slots__` and compares by identity. Training
raises `ModelMismatchError`, "the model moves rows", which names the wrong cause. It was accepted before the fix of T29b.

**Broken promise.** docs/model-description.md: verification runs a copy of the model, and refuses only rows that it cannot assign.

**Cause.** `ValueCopier._create_copy` in `shadow.py` now copies such an object, but not the keys of a dictionary, so the replay
raises `KeyError`. `Verifier._reject_pass` does not report that error.

**Fix.** A copied dictionary has the copies of its keys that compare by identity. A frozen dataclass of immutable values is
shared.

**Costs and limits.** A mutable object that is looked up in a set or in a global dictionary still differs in the replay.

**Test.** `test_object_that_compares_by_identity_stays_a_key_in_a_replay`, and case SA6 of tests/known_bugs.
