# SC1: a validation through another module hides the site's own changes

**Found by.** A model, as tester.

**Symptom.** In `differential` mode, the site changes a tensor, a list or a dictionary of the model in place, such as class weights or the
selected task. It then validates through a module that contains the model, such as a `LightningModule` or an `nn.Sequential`. The validation
writes nothing, but every later private step uses the values from before the change, and is charged and published. The site logs one warning.

**Promise.** P8, and docs/private-training.md: the private passes see a change by the site's own code. Its exception names only compiled
passes and methods that were bound before the `Site` was opened.

**Cause.** Since the fix of ZB3, `OutsidePasses._wrap_module` adds the code of `Module._call_impl` to `_method_codes`. All modules share that
code, so `_begin_call` takes any unobserved module on the stack for a method of the model that was bound early.

**Fix.** A frame counts only if its first argument is an observed module.

**Test.** `test_own_change_before_a_validation_through_an_enclosing_module_is_visible` in python/tests/test_outside_passes.py, and case SC1.
