# S2b: a validation pass changed an attribute that every private pass read

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** A validation left a running maximum in a plain attribute. One patient then moved the sum by 132 times its bound.

**Cause.** Only buffers were compared with their values at the opening of the `Site`.

**Fix.** In differential mode, `OutsidePasses` wraps the methods of the modules that the model can reach, and compares all reachable state
before and after each outermost call in which a module runs. Those writes are reverted during the private passes and applied again
afterwards, so nothing is refused and the site's own changes stay. The effect is now 0.99. After such a pass, all merged parameters are
compared with the version, where a sample was before. A pass with gradients also crashed the next step, because its replay nested
`avoid_reentrant_checkpoints`.

**Test.** python/tests/test_outside_passes.py, and tests/known_bugs/privacy/validation_in_round_changes_attribute.py.

**Cost.** An outside pass of a tiny Mixtral with eight layers took 16 ms of CPU instead of 9 ms. Private passes have no wrappers.

**Given up: a pass before the `Site` opens**, which is the trigger of validation_pass_changes_attribute.py. The model is then equal to one
whose constructor set that value, so no inspection can separate them. A global module hook from `import moefed.torch` on was tried: every
`torch.compile` of a module then warned, and `fullgraph=True` failed, in any mode. It would also miss a pass before the import, or in the
process that pickled the model. Refusing every model whose passes write an attribute would refuse caches and counters, which work.
