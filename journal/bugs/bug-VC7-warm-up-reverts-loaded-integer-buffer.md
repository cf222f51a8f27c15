# VC7: a warm-up pass makes the private passes revert a loaded integer buffer

**Found by.** A model, as tester.

**Broken promise.** PRIV-11, and docs/private-training.md: `evaluate_patients` reports the means of the published version.

**Symptom.** The script runs one pass between `Site(...)` and its first round. The round loads version 0's integer buffer of 1.6
MB, but the private passes use the model's initial zeros: the reported loss is 1.04, and version 0's is 4.09. After a compiled
pass, a buffer of eight elements is reverted too.

**Cause.** `OutsidePasses` in python/moefed/torch/loop/private/outside_passes.py now records integer buffers. For a large one,
or after a compiled pass, it takes the client's own load for an ambiguous change, and `hide_changes` reverts it.

**Script.** tests/known_bugs/privacy/warm_up_reverts_loaded_integer_buffer.py; `--control` omits the trigger.

**Fix.** The client reports each tensor that it has loaded completely to `OutsidePasses.observe_load`, on every rank. The loaded
value becomes the one that the private passes see, also if an earlier pass had replaced the buffer.

**Test.** The script, and `test_load_of_an_integer_buffer_after_a_pass_is_visible` in python/tests/test_outside_passes.py.

**Cost.** One more copy of such a buffer for each load.
