# UN1: the private loop's buffer check skips outside experts and other ranks

**Found by.** A model, as tester.

**Symptom.** A validation updates a BatchNorm of an expert outside the working set, or any BatchNorm on a rank other than the
first. The private passes run with those statistics, which voids epsilon (PRIV-03).

**Cause.** `_check_model_is_public` in python/moefed/torch/loop/private/round.py compared only the first rank's working set.

**Fix.** The buffers of outside experts are compared with a copy from the start of the round. The other ranks' buffers, and their
parameters once any rank has observed an outside pass, must have the first rank's checksums. The parameters of outside experts are
still only sampled.

**Test.** `test_changed_buffer_of_an_expert_outside_the_working_set_is_refused` and `test_changed_buffer_of_another_rank_is_refused`
in python/tests/test_outside_copies_and_moves.py.

**Cost.** One copy of those buffers. With several ranks and a validation, each rank computes a CRC of its weights for each charge.
