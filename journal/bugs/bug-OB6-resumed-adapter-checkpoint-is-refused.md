# OB6: a round with a LoRA adapter cannot resume its own checkpoint

- **Found by:** a model, as tester.
- **Promise:** PY-21 and PY-24.
- **Symptom:** After the resumed training, `submit` raises `ModelMismatchError`: the adapter does not start at zero.
- **Cause:** `AdapterSet.check_start` (python/moefed/torch/model/adapters.py) does not know that the adapter was trained in this round.
- **Script:** tests/known_bugs/training/resumed_adapter_checkpoint_is_refused.py.

**Open.** `StepBases.is_resumed` identifies such a checkpoint, but the exemption was not implemented. A run that began with a pretrained
adapter also stores its steps, so its restart would send the product that the first run's `submit` refuses. A fix must first store
whether each run's adapters started at zero.
