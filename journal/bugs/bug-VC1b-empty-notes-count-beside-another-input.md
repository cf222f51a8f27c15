# VC1b: empty notes count if another input of their encoder differs

**Found by.** A model, as the cost of the fix of VC1.

**Symptom.** An encoder receives `(words, times)`, and masks the times of padding. With one real note, it counts 22 records instead of 1.

**Cause.** A row of words was a placeholder only if it was one in each other input too.

**Fix.** It is also one if its output is zero or equals that of most rows, because the other inputs then had no effect. VC1c is the
remainder.

**Test.** `test_empty_note_is_a_placeholder_if_its_other_input_has_no_effect` in python/tests/test_branch_inputs.py.

**Cost.** Rows with the usual codes count no record in a step in which the weight of their values is still zero.
