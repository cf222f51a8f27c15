# R6: an optimizer in gradient hooks was never reset

**Found by.** A model, as reviewer of the code.

**Symptom.** As T25.

**Cause.** As T25: autograd runs a device's hooks on its own thread.

**Fix.** As T25. It was checked with a second thread on the CPU, not on a GPU.

**Test.** tests/known_bugs: case R6.
