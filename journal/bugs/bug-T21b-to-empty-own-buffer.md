# T21b: to empty own buffer (a stated limit)

**Found by.** A model, as tester.

**Symptom.** T21b: after `to_empty`, the site's own module trains with an uninitialized non-persistent buffer, and is accepted.

**Cause, by reading.** `computed_buffers.py` recomputes only the buffers of transformers' modules, as docs/training.md says.

**Fix.** None is possible at the site. After `to_empty` and zeroed memory, the model is identical, bit for bit, to one whose
constructor registers a buffer of zeros, which is valid. Neither the checkpoint nor the cluster has the intended values, and a
site's own module has no initializer to repeat. Refusing non-persistent buffers would refuse valid masks and caches.

It is now the script's obligation in docs/guarantees.md. These were considered and not built:

| Option | Why not |
|---|---|
| Build the model twice, as the private worker does | The own loop receives a module, and no function that builds it |
| Require a declaration of each constant buffer | It refuses every model with its own mask or frequencies, and the declaration proves nothing about the values |
| Record buffers that are registered on the meta device | It needs a process-wide hook before the model is built, and `Module.to` loses the evidence of an initialization in place |
| Refuse zeros or non-finite values | Uninitialized memory can hold anything, and valid buffers hold both |

**Test.** `test_uninitialized_buffer_of_a_custom_module_is_refused`, expected to fail.
