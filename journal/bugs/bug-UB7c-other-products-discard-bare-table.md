# UB7c: other products discard a bare table

**Found by.** A model, while fixing UB7b.

**Symptom.** As UB7b, if the root module holds the matrix, the codes are not the module's first input, or the product is an
`einsum`, compiled or checkpointed.

**Fix.** `TokenizerObserver` examines every input tensor of the module, and a replay verifies the rows of each. UB7d is the remainder.

**Test.** `test_feature_tokenizer_counts_the_codes_of_its_second_input` in python/tests/test_word_counts.py.
