# UB7c: other products discard a bare table

**Found by.** A model, while fixing UB7b.

**Symptom.** As UB7b, if the root module holds the matrix, the codes are not the module's first input, or the product is an
`einsum`, compiled or checkpointed.

**Open.** The fix of UB7b does not cover these: a replay verifies the rows of a module's input only, and a compiled or
checkpointed pass hides the saved operand.

**Test.** The case `UB7c` in python/tests/test_word_counts.py, expected to fail.
