# G10: `load_latest` rounded at a bf16 site

**Found by.** A model, as tester of the clients.

**Symptom.** The model differed from the version.

**Cause.** Only `quantized` was replaced by `f32`.

**Fix.** Both lossy formats are.

**Test.** tests/known_bugs: case G10.
