# ZB5: a validated bfloat16 model with LoRA was refused

**Found by.** A model, as tester.

**Symptom.** After one read-only validation, the private step of a bfloat16 model with LoRA was refused as already trained.

**Cause.** A weight with an adapter is read in float32. It was compared with the published values, which the load had rounded to bfloat16.

**Fix.** The published values are first rounded to the dtype of their load.

**Test.** `test_validation_of_a_half_precision_model_with_adapters_changes_no_weight` in python/tests/test_outside_passes.py, and case ZB5.
