# UB16: a validated copy mixes patients through a global

**Found by.** A model, as tester.

**Broken promise.** PRIV-03, and docs/private-training.md: the private passes do not see what another pass has written to the
model's state, including the globals of its code.

**Symptom.** `forward` keeps a running maximum in a global object, and the script validates `copy.deepcopy(model)`, as the README
advises. One patient moves the published sum by 132 times the bound. If it validates the model itself, that is 0.99.

**Cause.** A copy has no wrappers of `OutsidePasses` in python/moefed/torch/loop/private/outside_passes.py, so its write to state
that both share is taken for the site's own.

**Script.** tests/known_bugs/privacy/validated_copy_changes_global_state.py; `--control` omits the trigger.

**Fix.** A deep copy already shared the wrappers, which ignored it. Its calls are now outside passes. They do not start the record
of large objects, so the site's later writes to those stay visible. UB16b remains.

**Test.** `test_write_of_a_validated_copy_to_shared_state_is_hidden` in python/tests/test_outside_copies_and_moves.py, and the script.

**Cost.** Two comparisons of the model's state for each outermost call of a copy.
