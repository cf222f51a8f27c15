# ZB5: validated bfloat16 lora is refused (open)

**Found by.** A model, as tester.

**Symptom.** After one read-only validation, the private step of a bfloat16 model with LoRA is refused as already trained.

**Cause, by reading.** round.py:86,103 now compares all weights exactly in the dtype of `read_parts`, which merges the float32 adapters into
a base weight that was rounded to bfloat16.

**Fix.** There was no time to try one.

**Test.** Case ZB5 of tests/known_bugs, expected to fail.
