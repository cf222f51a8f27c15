# C1: hospitals' false positives outweighed an expert's clinics

**Found by.** A model, as tester of small clinics.

**Symptom.** Of 300 hospitals, about two sent each expert that they never used, with up to all of its weight.

**Cause.** One threshold of 2.5 deviations, whatever the number of sites, and a false positive had its whole noisy count
as weight.

**Fix.** A single expert needs 4.5 to 6 deviations, a group of experts as improbable a result, and a doubtful count is
reduced. C2's census makes that affordable. In `experiments/private_training/selection.py`, ten campaigns of 300
hospitals gave noise 0.00% of the weight in each of the three rows. A false positive remains possible; with a threshold
of 4.5 instead of 6 for a change of the routing, one had 77%.

**Test.** `test_hospital_sends_none_of_the_254_experts_that_it_never_uses` and
`test_selection_follows_a_change_of_the_routing` in python/tests/test_private_selection.py.
