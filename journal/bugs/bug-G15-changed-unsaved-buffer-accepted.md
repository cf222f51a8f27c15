# G15: changed unsaved buffer accepted (open)

**Found by.** A model, as tester.

**Symptom.** PY-05: a changed non-persistent or integer buffer that the checkpoint lacks is not refused at `submit`.

**Cause, by reading.** python/moefed/torch/model/tensors.py `get_unbound_buffers` has only persistent floating-point buffers.

**Fix.** Comparing every buffer that the layout lacks was tried. It refuses this case, but also a non-persistent cache that
changes, which `test_changed_tensor_is_refused_and_the_round_can_be_repeated` requires to be accepted. A test of the buffer's
effect on the output would still refuse a temperature schedule or an integer step counter, which work now. Those make the same
writes and reads as this offset, so no rule separates them. Such a buffer is treated like a plain attribute.

**Test.** Case G15 of tests/known_bugs, expected to fail.
