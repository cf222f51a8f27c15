# H9: sites that had left refused the last one for ever

- **Found by** a model, as tester of client histories.
- **Symptom.** The only remaining site raised its learning rate 50-fold, and was refused in 12 of 12 rounds.
- **Cause.** The figures of absent sites never expired.
- **Fix.** From feature level 4 on, a round that refuses every site of one kind drops the figures that are eight rounds old. Expiry by
  age alone would have let the first faulty submission of a sole site pass without a refusal.
- **Test.** `sites_that_have_left_refuse_the_remaining_one_for_at_least_one_round_and_at_most_eight` in
  crates/ledger/tests/ledger/outliers.rs.
- **Cost.** A sole site with a lasting fault is accepted after those rounds.
