# OM1b: with manual routing, a pass that a rollback discards keeps its records (open)

- **Found by:** a model, while fixing OM1. It is a remainder of OB9.
- **Promise:** PRIV-15: an expert is withheld until 64 records have trained it.
- **Symptom:** A pass runs with gradients, no `torch.optim` step follows it, and the script restores earlier weights. The next step has that
  pass's records.
- **Cause:** `record_routing` counts a pass at once, and cannot know whether a step applies its gradient. The same holds without a rollback.
- **Tried:** Dropping the records of all passes before the step caused OM1.
- **Test:** `test_manual_routing_has_no_records_of_a_pass_that_a_rollback_discards` in python/tests/test_rollbacks.py.
