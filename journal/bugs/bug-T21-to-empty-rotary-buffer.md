# T21: to empty rotary buffer

**Found by.** A model, as tester.

**Symptom.** After the documented `to_empty`, a transformers model trains with uninitialized rotary frequencies, and is accepted.

**Cause, by reading.** non-persistent buffers (`inv_freq`) are neither loaded nor checked (python/moefed/torch/model/tensors.py:52-58), and
the documents do not mention them.

**Fix.** `Site` recomputes the non-persistent buffers of transformers' modules on every rank, with the model's own initializer on a copy
without weights (`computed_buffers.py`). Other modules have no such initializer, so their owner must set them, as in plain PyTorch.

**Test.** `test_model_from_the_meta_device_computes_the_published_function` in python/tests/test_binding.py, and case T21 of tests/known_bugs.
