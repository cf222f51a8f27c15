# OM2: with manual routing, a pass under `no_grad` before an outer step removes the inner steps' counts (open)

- **Found by:** a model, as tester of OB9's fix, which caused it.
- **Promise:** P8: a delta is weighted by the tokens that trained it.
- **Symptom:** A DiLoCo round that logs a loss in training mode is accepted with 16 of its 2,048 tokens.
- **Cause:** Any manual pass made `UpdateTracker` (python/moefed/torch/observe/updates.py) sample the weights before the next step. The base
  that the outer optimizer starts from was then taken for a rollback.
- **Attempt:** Only a pass with gradients caused that sample. It was undone, because it reopened the leak OB9 for a loop that calls
  `record_routing` under `no_grad` (OP1).
- **Test:** Case OM2, and `test_manual_routing_keeps_the_inner_steps_after_a_pass_before_an_outer_step` in python/tests/test_rollbacks.py.
- **Script:** tests/known_bugs/training/manual_routing_outer_step_loses_inner_steps.py.
