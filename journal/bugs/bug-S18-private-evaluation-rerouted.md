# S18: a private evaluation was routed to reserved experts

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** The documented loop reported a loss of 0.0 for a true 4.0.

**Cause.** A router in training mode is confined to the reserved experts, and that loop never calls `eval()`.

**Fix.** `evaluate_patients` puts the routers' modules in evaluation mode for each pass.

**Test.** `test_evaluation_in_training_mode_is_not_routed_to_reserved_experts` in
python/tests/test_private_evaluation.py.

**The site's own evaluation** without `eval()` or without `no_grad()` was rerouted too. Either pass can be training, as with reentrant
checkpoints or frozen statistics, so the routing stays. `report_metrics` now raises an error if every pass of the round was rerouted:
`test_own_evaluation_that_was_routed_to_reserved_experts_is_refused`.

**Still open.** Uncentred inputs let reserved experts capture other traffic (S18b). S18c covers gradient scalers.
