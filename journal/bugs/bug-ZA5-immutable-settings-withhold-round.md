# ZA5: an immutable dict in a nested settings object withholds every round

**Found by.** A model, as tester of the fixes of the PyTorch loop.

- Promise: CORE-08 (counts). Class: wrong answer. Regression of a21fba2 (T29).
- Trigger: `model.settings.data.label_names` is a dict subclass that refuses assignment. `forward` never reads it.
- Expected: accepted. Actual: `withheld`, with "0 of 64 records ... it will never send anything" for 512 patients.
- Cause: `ValueCopier._create_copy` (python/moefed/torch/observe/shadow.py:74) assigns every item, even an unchanged one, and now reaches depth 8.
- Script: immutable_settings_withhold_round.py

**Fix.** A container's copy is assigned only the items that were copied. If the container refuses the copy or an assignment, the
original is shared.

**Test.** `test_immutable_dict_in_a_nested_attribute_does_not_prevent_a_replay`, and case ZA5 of tests/known_bugs.
