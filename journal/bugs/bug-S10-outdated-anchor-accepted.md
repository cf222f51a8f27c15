# S10: outdated anchor accepted

**Found by.** A model, as tester.

**Symptom.** A FedProx anchor from before the loop undoes another site's training, and is accepted.

**Cause, by reading.** The check for outdated copies samples the weights, and cannot tell a weak pull from training.

**Fix.** Each load searches the process for tensors whose samples equal earlier weights exactly (`weight_copies.py`). Only while one is
alive, a `TorchFunctionMode` follows it through the round (`anchors.py`). `submit` refuses if its difference from a
parameter got a nonzero gradient, or was added to a gradient or a parameter. Cost: one pass over the heap in each round, and the
slower steps that S10b's file gives. A deliberate penalty towards version 0 is refused too. Not seen: an anchor in compiled code, on
another thread, read from a file or a NumPy array in the round, or of a version of which the site has no
sample.

**Test.** `test_outdated_copy_is_refused_only_as_an_anchor` in python/tests/test_outdated_copies.py, and case S10 of tests/known_bugs.
