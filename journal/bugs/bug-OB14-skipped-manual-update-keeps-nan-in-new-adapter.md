# OB14: a skipped round with manual updates leaves a NaN in an adapter that it added

- **Found by:** a model, as tester. Release 0.3.0 has it too.
- **Promise:** PY-08: after a skipped round, adapters return to the round's start.
- **Symptom:** The next round raises `ModelMismatchError`: the adapter does not start at zero.
- **Cause:** `AdapterSet.record_start` (python/moefed/torch/model/adapters.py) runs only at an optimizer's first step of the round, so the
  initial factors are not stored.
- **Script:** tests/known_bugs/training/skipped_manual_update_keeps_nan_in_new_adapter.py.

**Fix.** If one of the new, active adapters without stored factors is not finite, `restore_new_adapters` gives them all peft's default
initialization. A fixed seed makes it equal on all ranks.

**Cost.** Their A matrices get new random values. Storing the first ones would need a search for adapters in every forward pass.

**Remaining, by the code.** The next round is still refused if manual updates left these adapters finite and another tensor with a NaN.

**Test.** The case, and `test_new_adapter_trains_after_a_skipped_manual_update` in python/tests/test_distributed.py.
