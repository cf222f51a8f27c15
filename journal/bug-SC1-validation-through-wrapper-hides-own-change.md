# SC1: a validation through another module hides the site's own changes

**Found by.** A model, as tester.

**Symptom.** In `differential` mode, the site changes a tensor, a list or a dictionary of the model in place, such as class weights or the
selected task. It then validates through a module that contains the model, such as a `LightningModule` or an `nn.Sequential`. The validation
writes nothing, but every later private step uses the values from before the change, and is charged and published. The site logs one warning.

**Promise.** P8, and docs/private-training.md: the private passes see a change by the site's own code. Its exception names only compiled
passes and methods that were bound before the `Site` was opened.

**Cause.** Since the fix of ZB3, `OutsidePasses._wrap_module` adds the code of `Module._call_impl` to `_method_codes`. All modules share that
code, so `_begin_call` takes any unobserved module on the stack for a method of the model that was bound early.

**Test.** tests/known_bugs/privacy/validation_through_wrapper_hides_own_change.py.

Open: not yet attempted.
