# UB16: a validated copy mixes patients through a global

**Found by.** A model, as tester.

**Broken promise.** PRIV-03, and docs/private-training.md: the private passes do not see what another pass has written to the
model's state, including the globals of its code.

**Symptom.** `forward` keeps a running maximum in a global object, and the script validates `copy.deepcopy(model)`, as the README
advises. One patient moves the published sum by 132 times the bound. If it validates the model itself, that is 0.99.

**Cause.** A copy has no wrappers of `OutsidePasses` in python/moefed/torch/loop/private/outside_passes.py, so its write to state
that both share is taken for the site's own.

**Script.** tests/known_bugs/privacy/validated_copy_changes_global_state.py; `--control` omits the trigger.
