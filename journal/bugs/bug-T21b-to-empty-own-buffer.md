# T21b: to empty own buffer (open)

**Found by.** A model, as tester.

**Symptom.** T21b: after `to_empty`, the site's own module trains with an uninitialized non-persistent buffer, and is accepted.

**Cause, by reading.** `computed_buffers.py` recomputes only the buffers of transformers' modules, as docs/training.md says.

**Fix.** None is possible at the site. After `to_empty` and zeroed memory, the model is identical, bit for bit, to one whose
constructor registers a buffer of zeros, which is valid. Neither the checkpoint nor the cluster has the intended values, and a
site's own module has no initializer to repeat. Refusing non-persistent buffers would refuse valid masks and caches.

**Test.** Case T21b of tests/known_bugs, expected to fail.
