# T29b: verification advances slots attribute (open)

**Found by.** A model, as tester.

**Symptom.** T29b: verification advances a schedule whose class has `__slots__`, so training differs from plain PyTorch.

**Cause, by reading.** `_is_plain_object` in `shadow.py` excludes such objects, so the replay shares them. The counter is 17 after 16 steps.

**Fix.** There was no time to try one.

**Test.** Case T29b of tests/known_bugs, expected to fail.
