# C10: refused training stayed in the model after `study finish`

**Found by.** A model, as tester of small clinics.

**Symptom.** After `iterate_rounds(N)`, the model was not the final version.

**Cause.** The finish was noticed only before a further round.

**Fix.** If the last round's submission was refused as `study_finished`, the loop loads the final version.

**Test.** tests/known_bugs: case C10.
