# SC2: an open `Site` breaks modules that it does not use

**Found by.** A model, as tester.

**Symptom.** While a `differential` `Site` is open, these fail for a small module of the site's own class, such as a local baseline, although
neither the model nor a callback refers to it:

- `copy.copy` returns a module that runs with the original's attributes, without an error.
- A file from `torch.save(module)` cannot be loaded with `weights_only` and its classes in `safe_globals`.
- `cloudpickle`, which joblib uses, raises `TypeError`.
- `torch.func.vmap` of `torch.func.grad` over `functional_call` raises `RuntimeError`.

**Promise.** docs/private-training.md says only that such a module is observed. All four worked before the fix of ZB2.

**Cause.** `OutsidePasses._observe_external_modules` stores bound wrappers in the `__dict__` of each module that `find_external_modules`
returns. A shallow copy or a pickle includes them, and their `StateRecord` reads the storage of functorch's tensors.

**Fix.** A module outside the model gets its own `__getstate__` and replication method, which omit the wrappers. The comparisons suspend
`torch.func` and skip its tensors.

**Test.** `test_copies_and_pickles_of_an_external_module_have_no_wrappers` and `test_per_sample_gradients_of_an_external_module_are_unchanged`
in python/tests/test_outside_passes.py, and case SC2.

**Limit.** Code that copies `__dict__` itself, such as a class's own `__copy__`, still gets the wrappers. Observed calls remain slower.

A `torch.fx.GraphModule` pickles its own `__dict__`, and raised `RecursionError`. It is now observed only once a callback has used it
(`test_unrelated_graph_module_can_be_pickled`).
