# L6c: other numpy mixing passes floors

**Found by.** A model, in the review of documented limits.

**Symptom.** A model is accepted although NumPy mixes its rows after the first experts, four at a time, or at random in a batch of
four.

**Cause.** Autograd cannot follow NumPy, and a swap of two rows also changes other rows in models that mix none.

**Open.** Two changes were tried and undone. Testing the first layer of experts after the export refuses the first model, but also
one with noisy scores and a capacity limit, for 2 of 10 seeds. Refusing any change of an earlier row refuses the other two, but
also a model whose rows consume different numbers of random values, in batches of four and of eight.

**Test.** `test_other_mixing_in_numpy_is_refused`, expected to fail.
