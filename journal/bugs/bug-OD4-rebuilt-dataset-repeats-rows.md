# OD4: a dataset that Lightning rebuilds in each epoch repeats its rows

- **Found by:** a model, as tester, in the code. A model reproduced it.
- **Promise:** PY-21: `DeadlineCallback` continues the order of the data.
- **Symptom:** With `reload_dataloaders_every_n_epochs`, `limit_train_batches` and a new unshuffled dataset object in each epoch, all epochs
  of a round train the same rows. Later rounds reach the others.
- **Cause:** `FrameworkRun._get_pass` (python/moefed/torch/loop/framework.py) gives each dataset object its own pass, and all begin at row 0.

**Fix.** A pass that would begin where an incomplete one of the same length did begins at 1/2, 1/4, 3/4 and so on of the rows. Sharing one
pass was rejected: if the datasets have equal lengths and different rows, some rows would never be trained.

**Remaining.** The passes can overlap before all rows are trained, if their number is no power of two or the loaders shuffle.

**Test.** `test_lightning_continues_the_pass_of_a_reloaded_loader[rebuilt dataset]` in python/tests/test_callbacks.py.
The remainder is OD4b, an expected failure of `test_lightning_repeats_no_row_in_three_partial_epochs`: three epochs of 96 of 320 rows repeat
32 rows, and more if the loaders shuffle.
