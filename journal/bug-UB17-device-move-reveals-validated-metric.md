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
