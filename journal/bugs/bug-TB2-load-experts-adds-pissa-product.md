# TB2: `load_experts` adds a PiSSA adapter's product to the published experts

- **Found by:** A model, as tester.
- **Promise:** P8 and PY-24: a delta is what the site's training changed. The documentation allows PiSSA inside a round, and `load_experts`
  before the first forward pass.
- **Symptom:** With experts outside the working set, `get_peft_model(init_lora_weights="pissa")` and then `load_experts()` give an accepted
  submission that changes those experts by 78% of their norm, instead of 0.01%.
- **Cause:** `extend_working_set` (python/moefed/torch/loop/session.py) overwrites the residual weight with the whole version, while the
  adapter keeps its non-zero initial product. `check_start` (model/adapters.py) then takes the initialization for neutral.
- **Script:** tests/known_bugs/training/load_experts_adds_pissa_product.py.

**Fix.** `load_experts` raises `InvalidInputError` before it writes, if PiSSA, OLoRA or CorDA has changed a weight of a new expert.

**Test.** The script, and `test_load_experts_overwrites_no_residual_weight` in python/tests/test_adapters.py.
