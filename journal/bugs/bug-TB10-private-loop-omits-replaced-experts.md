# TB10: the private loop omits experts whose modules were replaced

- **Found by:** A model, as tester.
- **Promise:** P8 and PY-24: `modules_to_save` after `Site` raises `ModelMismatchError` before anything is sent. PY-18: the selection
  accounts for every expert's tokens.
- **Symptom:** `get_peft_model` with two experts in `modules_to_save` follows the opening of a `differential` site. The step is charged and
  accepted without those experts, which have half of the tokens. Neither the receipt nor a warning names them.
- **Cause:** The copies have no routing hooks, so they count no tokens. Only `check_training` (python/moefed/torch/loop/session.py) calls
  `binding.check_modules`, and `PrivateRound` does not.
- **Script:** tests/known_bugs/privacy/replaced_experts_are_never_sent.py.
- **Fix:** Before any pass, `train_patients` raises `ModelMismatchError` if the hooked module of a sendable expert has been replaced.
- **Test:** Case TB10.
- **Limit:** A replaced module that holds several fused experts is not detected.
