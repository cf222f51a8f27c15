# SC4: a copied loss module mixes patients

**Found by.** A model, as tester.

**Symptom.** In `differential` mode, the site makes its loss module with `copy.deepcopy` while the `Site` is open, and validates with it before
the first step. What that validation writes is not hidden, so one patient moves the published sum by 151 times the bound. Nothing is logged.
The writes also stay visible for the second of two `Site` objects in a process that share one loss module.

**Promise.** P7, and docs/private-training.md: a module outside the model is observed from the opening of the `Site` or the model's next pass.

**Cause.** `_is_auxiliary` in external_modules.py rejects every module with `_call_impl` in its `__dict__`. A copy of an observed module has
that attribute, although its wrappers observe nothing, and so has a module that only another `Site` observes.

**Test.** tests/known_bugs/privacy/copied_loss_module_mixes_patients.py.

Open: not yet attempted.
