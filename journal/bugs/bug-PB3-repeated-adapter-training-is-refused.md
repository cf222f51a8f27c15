# PB3: reproducible LoRA training after a revert is refused as an outdated copy

- **Found by:** a model, as tester.
- **Promise:** PY-07 and PY-24: the loop follows a revert, and adapters can be added in each round. A checkpoint of the same round may be
  restored.
- **Symptom:** Each round seeds the generator, adds an adapter, and restores its best checkpoint. After a revert of one round, `submit`
  raises `InvalidInputError` for a copy of an earlier round's adapter. Commit 47c48929 accepts it.
- **Cause:** `AdapterCopyDetector.find_outdated_matrix` (python/moefed/torch/model/adapter_copies.py) exempts only submissions with the same
  base version number. A revert republishes the same weights under another number, so the same training gives the same matrices.
- **Script:** tests/known_bugs/training/repeated_adapter_training_is_refused.py.

**Fix.** The history also has a hashed sample of each submission's base weights, and exempts the submissions with the present base.

**Test.** The script.

**Cost.** An earlier round's checkpoint is accepted if the loaded weights equal those that it was trained from.
