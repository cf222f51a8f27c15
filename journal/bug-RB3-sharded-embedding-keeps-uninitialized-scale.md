# RB3: a module that `fully_shard` wraps keeps its uninitialized buffers (open)

**Found by.** A model, as tester of the clients.

**Symptom.** A Gemma 4 model is built on the meta device, its embedding and layers are passed to `fully_shard`, and `to_empty` is
called. `embed_scale` stays uninitialized, the logits differ from the version's by 4.0, and the submission is accepted.

**Promise.** PY-05, P8, and docs/training.md: "`Site` recomputes the non-persistent buffers of transformers' modules".

**Cause, by reading.** `restore_computed_buffers` in python/moefed/torch/model/computed_buffers.py tests `type(module).__module__`, and
`fully_shard` replaces the module's class with a subclass from another module.

**Script.** tests/known_bugs/training/sharded_embedding_keeps_uninitialized_scale.py.

Open: not yet attempted.
