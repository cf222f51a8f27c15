# I3: a reachable cohort made the passes quadratic

**Found by.** A model, as tester of the fixes of the patients' isolation and of exports.

**Symptom.** 1,500 passes took about 20 times as long. The fix of DP8 introduced it.

**Cause.** Every reachable tensor was copied back after each patient.

**Fix.** What only a container of over 256 elements leads to is compared once, after the passes. If it changed, they are repeated with it
restored each time. A change there that later passes undo exactly is not seen.

**Test.** tests/known_bugs: case I3.
