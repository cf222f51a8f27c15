# OM2: with manual routing, a pass under `no_grad` before an outer step removes the inner steps' counts

- **Found by:** a model, as tester of OB9's fix, which caused it.
- **Promise:** P8: a delta is weighted by the tokens that trained it.
- **Symptom:** A DiLoCo round that logs a loss in training mode is accepted with 16 of its 2,048 tokens.
- **Cause:** Any manual pass made `UpdateTracker` (python/moefed/torch/observe/updates.py) sample the weights before the next step. The base
  that the outer optimizer starts from was then taken for a rollback.
- **Fix:** Only a pass with gradients does so. That includes a call under `no_grad` inside a model that runs with gradients, as with
  reentrant checkpointing.
- **Cost:** By the code, OB8 and OB9 remain for a loop that computes no gradient in any pass and steps without a closure.
- **Remaining:** OM2b (open): the counts are still lost if that pass has gradients enabled and no backward pass.
- **Test:** `test_manual_routing_keeps_the_inner_steps_after_a_pass_before_an_outer_step` in python/tests/test_rollbacks.py, whose expected
  failure is OM2b.
- **Script:** tests/known_bugs/training/manual_routing_outer_step_loses_inner_steps.py.
