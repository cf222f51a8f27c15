# K3b: hung file system keeps stripes

**Found by.** A model, as tester.

**Symptom.** K3b: a node whose file system hangs keeps its stripes, so one later crash blocks all submissions (CORE-13).

**Cause, by reading.** The fix of K3 does not cover this trigger; see bug-K3-read-only-store.md.

**Fix.** A node whose writes hang counts as failed, and is replaced.

**Test.** Case K3b of tests/known_bugs.
