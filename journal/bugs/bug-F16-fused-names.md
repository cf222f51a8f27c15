# F16: documented forms of fused tensors failed

**Found by.** A model, as tester of the sites' commands.

**Symptom.** A whole fused delta was refused if its layer had no counted expert, and `sync --experts` with all experts wrote `NAME`.

**Cause.** Both forms depended on the set of experts.

**Fix.** A whole fused tensor of an uncounted layer is ignored, like its uncounted rows. `--experts` always writes `NAME[i]`.

**Test.** tests/known_bugs: case F16.
