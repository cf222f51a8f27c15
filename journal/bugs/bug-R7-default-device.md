# R7: a default device broke a submission with an absent tensor

**Found by.** A model, as reviewer of the code.

**Symptom.** `submit` raised a device error.

**Cause.** The absent tensors' values were created on the default device.

**Fix.** They are created on the CPU. It was checked with the meta device, not on a GPU.

**Test.** tests/known_bugs: case R7.
