# T16: a revert removed the state of an optimizer's constructor

**Found by.** A model, as tester of a site's own PyTorch loop.

**Symptom.** The next step raised `KeyError`.

**Cause.** The reset cleared all state.

**Fix.** `InitialOptimizerState` keeps the constants that an optimizer has before its first step, and the reset writes them back. Of a
checkpoint's state it keeps only the flags.

**Test.** tests/known_bugs: case T16.
