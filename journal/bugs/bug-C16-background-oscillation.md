# C16: an always-deferred background site oscillated

**Found by.** A model, as tester of small clinics.

**Symptom.** The model swung between 0 and twice its optimum.

**Cause.** The wait after two deferrals ignored the upload that was still running.

**Fix.** After one deferral, the loop waits for the running upload's receipt before it selects the next version. The cost is that such a
site no longer trains during that upload, and skips versions.

**Test.** tests/known_bugs: case C16.
