# UB7d: a computed operand discards a bare table

**Found by.** A model, as the remainder of UB7c.

**Symptom.** As UB7b, if the root module holds the matrix, the module moves the codes before the product, or the product is an
`einsum`, compiled or checkpointed.

**Open.** Only the fix of UB7c was tried. A replay verifies the rows of a module's inputs, and not those of an operand that the module
computes, so counting that operand could credit the wrong records. A compiled or checkpointed pass hides the saved operand.

**Test.** The case `UB7d` in python/tests/test_word_counts.py, expected to fail.
