# F22: a tie was missed beside another embedding

**Found by.** A model, as tester of the sites' commands.

**Symptom.** Equal input and output embeddings stayed untied.

**Cause.** Every candidate was compared only with the one with the shortest name.

**Fix.** Each is compared with all earlier ones.

**Test.** tests/known_bugs: case F22.
