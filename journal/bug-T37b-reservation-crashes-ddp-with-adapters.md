# T37b: reservation crashes ddp with adapters (open)

**Found by.** A model, as tester.

**Symptom.** T37b: the operator's reservation crashes a DDP site that trains LoRA adapters on unfused experts.

**Cause, by reading.** `reservations.py` gives zero gradients only to the parameters of the bypassed experts' base layers.

**Fix.** There was no time to try one.

**Test.** Case T37b of tests/known_bugs, expected to fail.
