# UB15: a lazily initialized buffer keeps a validation's data

**Found by.** A model, as tester.

**Broken promise.** PRIV-03, and docs/private-training.md: the private passes do not see what another pass has written, and are
refused if it changed a buffer.

**Symptom.** The model has `register_buffer("peak", None, persistent=False)`, which `forward` assigns. After a validation of two
batches, one patient moves the published sum by 132 times the bound; after one batch, by 0.99. The private passes also see a
buffer that `forward` registers, and a plain attribute whose first value is one of the model's buffers.

**Cause.** `OutsidePasses._add_changes` in python/moefed/torch/loop/private/outside_passes.py skips a change whose old value is in
`_registered_tensors`, so the second assignment is taken for the site's own. `UnboundBuffers` in isolation.py lists only the
buffers that had a value when the `Site` was opened.

**Script.** tests/known_bugs/privacy/validation_initializes_lazy_buffer.py; `--control` omits the trigger.

**Fix.** `OutsidePasses` hides a pass's write to a buffer that had no value when the `Site` opened, or to an attribute that referred to a buffer,
as it does for any plain attribute. The limits of that mechanism, such as S2b and UB17, apply to these too.

**Test.** `test_validation_is_hidden_in_buffers_that_are_not_compared` in python/tests/test_outside_passes.py, and the script.

**Cost.** One more copy of each such buffer.
