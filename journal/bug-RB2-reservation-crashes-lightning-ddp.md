# RB2: a reservation crashes a site that Lightning wraps in DDP (open)

**Found by.** A model, as tester of the clients.

**Symptom.** With `strategy="ddp"` and one module for each expert, the operator's reservation ends the site with DDP's error for
unused parameters. So does `DistributedDataParallel(model)` after `Site`. The transformers `Trainer` passed.

**Promise.** PY-25, and the changelog's "Reservations work with ... DDP".

**Cause, by reading.** `ReservedRouting.__init__` in python/moefed/torch/loop/reservations.py looks for the DDP wrapper once, inside the model that
`Site` receives. The fix of T37 therefore misses an enclosing or later wrapper.

**Script.** tests/known_bugs/training/reservation_crashes_lightning_ddp.py.

Open: not yet attempted.
