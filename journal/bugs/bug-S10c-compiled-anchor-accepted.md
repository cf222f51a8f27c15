# S10c: compiled anchor accepted

**Found by.** A model, in the review of documented limits.

**Symptom.** An outdated proximal anchor is accepted if its penalty is compiled.

**Cause.** `AnchorObserver` follows storages, which traced tensors lack.

**Open.** Observing during compilation was tried and undone. Each call then breaks the graph, and `fullgraph=True` raises
`Unsupported`, also for a model that only has an outdated teacher.

**Test.** `test_anchor_in_compiled_code_is_refused`, expected to fail.
