# G13: `Infinity` in config.json disabled tied embeddings

**Found by.** A model, as tester of the clients.

**Symptom.** The import stored two independent tensors, which then diverge.

**Cause.** The file had two parsers, and only one accepted Python's non-finite numbers.

**Fix.** Both use `parse_config`.

**Test.** tests/known_bugs: case G13.
