# DP20: `lora_alpha` changed the private step

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** Beside a trained head, the experts' step was 48 times longer with alpha 64 than with 1.

**Cause.** B's gradient is proportional to alpha, and was normalized together with the head's.

**Fix.** It is divided by the adapter's scaling first.

**Test.** `test_step_does_not_depend_on_lora_alpha` in python/tests/test_private_rates.py.
