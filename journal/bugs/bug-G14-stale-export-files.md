# G14: an export kept another model's files

**Found by.** A model, as tester of the clients.

**Symptom.** An earlier model's chat template stayed beside the new weights, and transformers prefers it.

**Cause.** The output directory was not examined.

**Fix.** Before anything is written, the export refuses a sharded checkpoint, and another model's files that it would not replace.

**Test.** tests/known_bugs: case G14.
