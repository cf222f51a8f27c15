# S20: carried progress vanishes

**Found by.** A model, as tester.

**Symptom.** Carried progress of 60 patients is reported as merged, but the published delta is nearly zero.

**Cause.** Carried progress is scaled to the size of its last round's update.

**Fix.** The store keeps a checksum of the weights that the last round started from. If they are unchanged, no other site has
updated them, and the earlier update is as current as the last. It then sets the factor, if the last round's would be under half
of that.

**Costs and limits.** The carry files have one more member, which earlier releases ignore. If other sites have changed the
weights, the last round still sets the size: the earlier update may repeat their correction, as in
[carried-progress.md](../carried-progress.md), and the deltas cannot show whether it does. `carry_scales` reports the factor.

**Test.** `test_small_last_round_shrinks_carried_progress_only_if_its_weights_have_changed`, and case S20 of tests/known_bugs. `list_sent_sizes` in tests/promises models the rule,
from digests of the base weights that the sites record.
