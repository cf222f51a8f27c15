# C13: each repeated `submit` sent another noise sample

**Found by.** A model, as tester of small clinics.

**Symptom.** The operator could average nine samples of the same deltas.

**Cause.** Each call drew a seed.

**Fix.** The seed is a hash of a stored random key, the base, the parameters and the stripe's deltas. Other deltas, or
another base, still get independent noise. Cost: the file `noise-key`.

**Test.** `test_repeated_input_has_the_same_noise` in python/tests/test_repeated_submissions.py.
