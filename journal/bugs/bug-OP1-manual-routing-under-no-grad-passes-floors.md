# OP1: a rollback passes the floors if `record_routing` runs under `no_grad`

- **Found by** a model, as tester of the fix of OM2, which caused it.
- **Symptom.** A loop restores the base after 512 patients, and trains on 4. It is accepted with 1,032 tokens instead of 8.
- **Cause.** A call without gradients caused no sample of the weights before the next step.
- **Fix.** Every call causes it, which reopens OM2.
- **Test.** Case OP1.
