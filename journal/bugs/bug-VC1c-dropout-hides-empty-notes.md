# VC1c: dropout hides that an empty note's other input has no effect

**Found by.** A model, while fixing VC1b.

**Symptom.** As VC1b, if dropout makes the non-zero outputs of empty notes differ.

**Open.** The fix of VC1b was tried on this case. Its inputs and outputs have the same pattern as those of VC1, whose rows must count.

**Test.** `test_empty_note_is_a_placeholder_if_its_other_input_has_no_effect[0.5-1-1]` in python/tests/test_branch_inputs.py,
expected to fail.
