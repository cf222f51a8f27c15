# UJ1: A rise of the learning rate in an empty first round refuses sites in the second (open)

**Found by.** A model, while fixing UA1.

**Symptom.** The first round of a cluster begins another period while empty, and takes a `learning_rate` that is 100 times higher. Sites that
were already training commit at the old rate. In the next round, the first third are refused as outliers. By reading, the first round after a
restore or an upgrade behaves alike.

**Cause.** `record_initial_rate` runs at a close and at a revert, and neither precedes such a round. Its figures are stored with the new rate.

**Tried.** The fix of UA1 covers every other round. A call of `record_initial_rate` from `start_round` in `rounds.rs` should cover these, and
has not been tried.

**Test.** `configured_rise_in_an_empty_first_round_refuses_no_site`, which is expected to fail.
