# UB14: a validation's write to an integer buffer mixes patients

**Found by.** A model, as tester.

**Broken promise.** PRIV-03, and docs/private-training.md: after another pass has changed a parameter or a buffer, the private
passes are refused before any patient is read.

**Symptom.** The router counts each expert's tokens in a persistent int64 buffer, and balances the load by it. After a validation
within the round, one patient moves the published sum by 63 times the bound. Without the validation it is 0.99, and with a float32
buffer the step is refused.

**Cause.** `_check_model_is_public` in python/moefed/torch/loop/private/round.py compares only parts of dtype F32, F16 or BF16, so
it skips the integer, boolean and F64 local tensors. `UnboundBuffers` in isolation.py skips them too, also those that the layout
lacks, and `OutsidePasses` leaves all registered buffers to those two.

**Script.** tests/known_bugs/privacy/validation_changes_integer_buffer.py; `--control` omits the trigger.

**Fix.** `OutsidePasses` hides a pass's write to a buffer whose dtype is not float32, float16 or bfloat16,
as it does for any plain attribute. The limits of that mechanism, such as S2b and UB17, apply to these too.

**Test.** `test_validation_is_hidden_in_buffers_that_are_not_compared` in python/tests/test_outside_passes.py, and the script.

**Cost.** One more copy of each such buffer.
