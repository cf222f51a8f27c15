# OM2b: with manual routing, a pass without `no_grad` before an outer step removes the inner steps' counts (open)

- **Found by:** a model, while fixing OM2. OB9's fix caused it.
- **Promise:** P8: a delta is weighted by the tokens that trained it.
- **Symptom:** As in OM2, if the pass has gradients enabled and `is_training=True`, but no backward pass.
- **Cause:** `record_routing` does not see the backward pass, so the outer step looks like a step after a rollback.
- **Open:** OB9's fix stays, because that bug published the training of 4 patients.
- **Test:** `test_manual_routing_keeps_the_inner_steps_after_a_pass_before_an_outer_step` in python/tests/test_rollbacks.py.
