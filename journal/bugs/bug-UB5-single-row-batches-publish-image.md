# UB5: batches of one row publish the one real image among normalized blanks

**Found by.** A model, as tester.

**Broken promise.** PRIV-15, and docs/floors.md: a row whose input to a branch is zero, or equals that of most rows, is a
placeholder and no record.

**Symptom.** Missing images are zeros before their normalization, and `batch_size` is 1, as for volumes. Nothing is withheld, and
the one real image of 256 patients is recovered with cosine 1.000. With `batch_size=4` the encoder has 1 of 64 records.

**Cause.** `_find_placeholders` in python/moefed/torch/observe/row_contents.py needs two equal rows in one call. `_observe_rows`
sets `_has_data` at the first single non-zero row, after which `_shared_hashes` is no longer used.

**Script.** tests/known_bugs/training/single_row_batches_publish_image.py; `--control` omits the trigger.

**Fix.** While every batch has had one row, the value of most batches so far is a placeholder. A constant's records are discarded
at the first other value.

**Costs and limits.** One hash of the row for each branch that needs records. A blank image still counts while it is not the
majority, as it does within a batch.

**Test.** `test_value_of_most_single_row_batches_is_a_placeholder`.
