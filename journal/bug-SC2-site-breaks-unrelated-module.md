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

**Test.** tests/known_bugs/privacy/site_breaks_unrelated_module.py.

Open: not yet attempted.
