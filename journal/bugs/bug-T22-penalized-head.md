# T22 and S16: a head that only a penalty changed diluted a clinic

- **Found by** a model, as tester of training.
- **Symptom.** With FedProx at another site, the clinic got 5.9% of its head's delta.
- **Cause.** Only proportional shrinkage of the weights was recognized.
- **Fix.** A shared parameter is sent as zeros if all of its gradients were zero, or those of an L2 or proximal penalty. So is one without a
  gradient that changed by at most 1e-5 of its value.
- **Test.** `test_head_without_a_gradient_from_data_is_sent_as_zeros`.
- **Costs and limits.** Each shared parameter waits for its device until its first gradient from data in a round, and an untrained one is
  copied. Other penalties, such as L1, and sharded parameters are not recognized.

The L1 penalty is open as T22b: `tests/known_bugs/training/l1_penalty_dilutes_head.py`.
