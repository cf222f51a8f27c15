# T36: a second step on one batch was refused

- **Found by** a model, as tester.
- **Symptom.** A loop with two optimizer steps on each batch of `iterate_batches` was refused for missing records.
- **Cause.** The identifiers expired after the first step.
- **Fix.** Until the iterator continues, a call whose inputs equal those of the batch's first call gets its identifiers again. The
  first fix compared only row sums, which caused [ZA2](bug-ZA2-one-hot-batch-inherits-records.md).
- **Test.** `test_further_step_has_the_records_of_a_held_batch_only_with_its_inputs`.
- **Costs and limits.** One copy of each batch's inputs. A step on other inputs, such as another augmentation, still needs
  `add_records`, because they may be other patients'.
