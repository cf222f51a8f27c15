# SC4: a copied loss module mixes patients

**Found by.** A model, as tester.

**Symptom.** In `differential` mode, the site makes its loss module with `copy.deepcopy` while the `Site` is open, and validates with it before
the first step. What that validation writes is not hidden, so one patient moves the published sum by 151 times the bound. Nothing is logged.
The writes also stay visible for the second of two `Site` objects in a process that share one loss module.

**Promise.** P7, and docs/private-training.md: a module outside the model is observed from the opening of the `Site` or the model's next pass.

**Cause.** `_is_auxiliary` in external_modules.py rejects every module with `_call_impl` in its `__dict__`. A copy of an observed module has
that attribute, although its wrappers observe nothing, and so has a module that only another `Site` observes.

**Fix.** Since the fix of SC2, a copy has no wrappers, so the next search finds it.

**Test.** `test_validation_of_a_copy_of_an_external_module_is_hidden` in python/tests/test_outside_passes.py, and case SC4.

**Still open.** A module that two `Site` objects share. Two observers would wrap each other's wrappers, and could not remove them in any order.
`test_validation_of_an_external_module_that_another_site_observes_is_hidden` is expected to fail.
