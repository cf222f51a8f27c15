# RB2: a reservation crashes a site that Lightning wraps in DDP

**Found by.** A model, as tester of the clients.

**Symptom.** With `strategy="ddp"` and one module for each expert, the operator's reservation ends the site with DDP's error for
unused parameters. So does `DistributedDataParallel(model)` after `Site`. The transformers `Trainer` passed.

**Promise.** PY-25, and the changelog's "Reservations work with ... DDP".

**Cause.** `ReservedRouting.__init__` in python/moefed/torch/loop/reservations.py looks for the DDP wrapper once, inside the model that
`Site` receives. The fix of T37 therefore misses an enclosing or later wrapper.

**Fix.** A rerouted call also examines the DDP wrapper whose forward pass is running. Adapters that are added inside the round get
zero gradients too.

**Costs and limits.** A later wrapper with the Python reducer of compiled autograd is not seen.

**Test.** `test_bypassed_experts_have_zero_gradients_under_ddp`, and case RB2 of tests/known_bugs.
