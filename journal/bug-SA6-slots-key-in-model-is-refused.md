# SA6: slots key in model is refused

**Found by.** A model, as tester.

**Symptom.** A model looks up one of its attributes in a dictionary. The attribute's class has `__slots__` and compares by identity. Training
raises `ModelMismatchError`, "the model moves rows", which names the wrong cause. It was accepted before the fix of T29b.

**Broken promise.** docs/model-description.md: verification runs a copy of the model, and refuses only rows that it cannot assign.

**Cause, by reading.** `ValueCopier._create_copy` in `shadow.py` now copies such an object, but not the keys of a dictionary, so the replay
raises `KeyError`. `Verifier._reject_pass` does not report that error.

**Script.** tests/known_bugs/training/slots_key_in_model_is_refused.py

Open: not yet attempted.
