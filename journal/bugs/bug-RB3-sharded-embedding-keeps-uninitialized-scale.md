# RB3: a module that `fully_shard` wraps keeps its uninitialized buffers

**Found by.** A model, as tester of the clients.

**Symptom.** A Gemma 4 model is built on the meta device, its embedding and layers are passed to `fully_shard`, and `to_empty` is
called. `embed_scale` stays uninitialized, the logits differ from the version's by 4.0, and the submission is accepted.

**Promise.** PY-05, P8, and docs/training.md: "`Site` recomputes the non-persistent buffers of transformers' modules".

**Cause.** `restore_computed_buffers` in python/moefed/torch/model/computed_buffers.py tests `type(module).__module__`, and
`fully_shard` replaces the module's class with a subclass from another module.

**Fix.** The module's class from before `fully_shard` is tested. The recording of row moves had the same mistake, and took a
site's own sharded module for PyTorch's.

**Test.** `test_buffers_of_a_sharded_module_are_recomputed`, and case RB3 of tests/known_bugs.
