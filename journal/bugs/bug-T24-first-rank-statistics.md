# T24: statistics of one rank took the records of all

- **Found by** a model, as tester of training.
- **Symptom.** A running mean of 40 patients passed the floor of 64.
- **Cause.** Only the first rank's buffers are sent.
- **Fix.** They count only that rank's records, except in a `SyncBatchNorm`.
- **Test.** `test_statistic_counts_only_the_records_of_the_first_rank`.
