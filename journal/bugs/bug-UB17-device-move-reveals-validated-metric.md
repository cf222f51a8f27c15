# UB17: moving the model reveals a validation's torchmetrics state

**Found by.** A model, as tester.

**Broken promise.** PRIV-03, and docs/private-training.md: the private passes do not see what another pass has written to the
model's state, including the globals of its code.

**Symptom.** `forward` scales its input by a `torchmetrics.MaxMetric`. After a validation and `model.to("cpu")`, one patient moves
the published sum by 132 times the bound, and without that call by 0.99. Lightning's `Trainer.validate` reveals the state without
any such call in the script.

**Cause.** Probably `Metric._apply`, which assigns each state again. `AssignmentObserver` in
python/moefed/torch/loop/private/assignments.py takes that for the site's own assignment.

**Script.** tests/known_bugs/privacy/device_move_reveals_validated_metric.py; `--control` omits the trigger.

**Fix.** The cause was `Metric._apply`. `OutsidePasses` wraps `_apply` of a module that overrides it or has a buffer that is not
compared. A hidden attribute or buffer stays hidden, and its earlier value gets the same conversion (moved_state.py).

**Test.** `test_validation_stays_hidden_after_the_model_is_moved` in python/tests/test_outside_copies_and_moves.py, and the script.
`_apply(torch.clone)` substitutes for a second device. A move after a compiled pass was not run.

**Cost.** Once a move has replaced a hidden tensor, only an assignment overwrites it for the private passes, and no write in place.
