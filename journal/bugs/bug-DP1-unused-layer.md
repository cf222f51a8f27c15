# DP1: a site outweighed the users of a layer that it never called

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** A hospital without images had 95% of an imaging expert's weight.

**Cause.** The largest noisy count of every layer counted as used, with at least one deviation of weight.

**Fix.** No layer is forced. Only a site without any used expert sends one, and its count is reduced by the probability
that it is noise. Reserved experts of a layer that the site does not call are left out too.

**Test.** `test_site_sends_no_expert_of_a_layer_that_it_never_calls` in python/tests/test_private_selection.py.
