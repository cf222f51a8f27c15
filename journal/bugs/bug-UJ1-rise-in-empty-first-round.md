# UJ1: A rise of the learning rate in an empty first round refused sites in the second

**Found by.** A model, while fixing UA1.

**Symptom.** The first round of a cluster begins another period while empty, and takes a `learning_rate` that is 100 times higher. Sites that
were already training commit at the old rate. In the next round, the first third are refused as outliers. The first round after a restore or
an upgrade behaves alike.

**Cause.** `record_initial_rate` runs at a close and at a revert, and neither precedes such a round. Its figures were stored with the new rate.

**Fix.** From feature level 4 on, `restart_period` records the open round's rate before it replaces the round's `training_config`. That covers
all three cases. A rate that was replaced before the upgrade is not in the state of level 3. There is no cost.

**Tests.** In crates/ledger/tests/ledger/outliers.rs, `configured_rise_in_an_empty_first_round_refuses_no_site` and the two tests after it.

The fix of VA5 reopened the case of a cluster's first round as UJ1b.
