# TB9: a router's adapter reroutes a private evaluation to the reserved experts

- **Found by:** A model, as tester.
- **Promise:** docs/private-training.md: `evaluate_patients` reports the noisy means of the version. S18 fixed this for routers without an
  adapter.
- **Symptom:** A site with reserved experts and LoRA on the router reports a loss of 0.00 for a version whose loss is 4.00.
- **Cause:** `MetricMeasurement` (python/moefed/torch/loop/private/passes.py) clears `training` only on the router's base layer.
  `begin_adapted_call` (loop/reservations.py) reads that flag from the adapter's layer.
- **Script:** tests/known_bugs/privacy/router_adapter_reroutes_evaluation.py.
- **Fix:** The evaluation also clears `training` on the adapter's layer around each router.
- **Test:** Case TB9.
- **Cost:** None.
