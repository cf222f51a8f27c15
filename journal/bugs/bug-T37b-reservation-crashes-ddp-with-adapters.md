# T37b: reservation crashes ddp with adapters

**Found by.** A model, as tester.

**Symptom.** T37b: the operator's reservation crashes a DDP site that trains LoRA adapters on unfused experts.

**Cause.** `reservations.py` gives zero gradients only to the parameters of the bypassed experts' base layers.

**Fix.** The zero gradients go to all trainable parameters of the LoRA layer around each bypassed module.

**Test.** `test_bypassed_experts_have_zero_gradients_under_ddp`, and case T37b of tests/known_bugs.
