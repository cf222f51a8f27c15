# OD1: a restored orthogonal adapter is merged again

- **Found by:** a model, while fixing PB6.
- **Promise:** PY-24: an adapter that does not start at zero raises `ModelMismatchError`.
- **Symptom:** A round begins by restoring the previous round's adapter, whose `init_lora_weights` is "orthogonal". The submission is
  accepted, and its delta includes the previous round's training.
- **Cause:** `AdapterSet.check_start` (python/moefed/torch/model/adapters.py) exempts that initialization by its name, as in PB6.

**Fix.** The factors are copied before the round's first step, and the submission requires that their product was zero.

**Cost.** An orthogonal adapter's checkpoint of the same round is refused too, as that of a default adapter is.

**Test.** `test_restored_orthogonal_adapter_is_not_merged_again` in python/tests/test_adapters.py.
