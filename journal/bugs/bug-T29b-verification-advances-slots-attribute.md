# T29b: verification advances slots attribute

**Found by.** A model, as tester.

**Symptom.** T29b: verification advances a schedule whose class has `__slots__`, so training differs from plain PyTorch.

**Cause.** `_is_plain_object` in `shadow.py` excludes such objects, so the replay shares them. The counter is 17 after 16 steps.

**Fix.** The shadow copies the slots of an object and of its base classes, and its `__dict__` if it has one.

**Test.** `test_replay_does_not_advance_a_nested_attribute`, and case T29b of tests/known_bugs.
