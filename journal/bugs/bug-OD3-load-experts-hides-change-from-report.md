# OD3: `load_experts` hides a change of the weights from `report_metrics`

- **Found by:** a model, while fixing OD2.
- **Promise:** OPS-25: a report is refused once the model is no longer that version.
- **Symptom:** A round changes or restores weights, calls `load_experts()`, and reports. The scores are accepted as the version's.
- **Cause:** `extend_working_set` (python/moefed/torch/loop/session.py) records the whole model as loaded, including the parameters that it
  has not written.

**Fix.** The session remembers until the next load that such a parameter had changed.

**Cost.** A fused tensor counts as changed even if `load_experts` has overwritten all of its changed rows.

**Test.** `test_load_experts_hides_no_change_from_report_metrics` in python/tests/test_resumed_rounds.py.
