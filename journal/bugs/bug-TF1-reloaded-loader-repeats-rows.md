# TF1: a reloaded Lightning loader repeats its first rows

**Found by.** A model, in a review of the connectors.

**Broken promise.** PY-21: `DeadlineCallback` continues the order of the data.

**Symptom.** With `reload_dataloaders_every_n_epochs`, each later epoch of an unshuffled loader began at row 0. If the deadline or
`limit_train_batches` ended that epoch, the site never trained the other rows: 128 of 320 synthetic rows in the test with two
datasets. The floors were not affected, because a repeated identifier counts once.

**Cause.** The callback replaced the samplers once, in `on_train_start`. The batches of a later loader still advanced the first
loader's pass, which therefore skipped rows.

**Fix.** `on_train_epoch_start` replaces the samplers of reloaded loaders. A loader of the same dataset object continues its pass,
and any other has a pass of its own, which the next round continues.

**Test.** `test_lightning_continues_the_pass_of_a_reloaded_loader` in python/tests/test_callbacks.py.

**Cost.** None.
