# VC12: constant class codes count as rare words

**Found by.** A model, as tester.

**Broken promise.** CORE-08, and docs/floors.md: shared tensors are sent once 64 records have trained them.

**Symptom.** A linear layer reads `cat([prototypes, eye(6)])`, and its output reaches all 1,024 patients. In a round of 32
steps, its six one-hot columns are discarded as rare words.

**Cause.** `WordObserver` in python/moefed/torch/observe/words.py takes the constant for data of unknown records, and counts one
record for each token.

**Script.** tests/known_bugs/training/constant_class_codes_are_discarded.py; `--control` omits the trigger.

**Earlier.** Exempting a layer whose order is `broadcast` was tried, and undone: that order belongs to the module, not to the call, so it
published a rare code (WA1).

**Fix.** The words count for all records if the layer's order is `broadcast` and all of its calls have had the same words. A call
with other words discards those records, so WA1 stays fixed. It applies only to the layers that already sent a constant's words
after 64 steps.

**Test.** `test_constant_codes_count_all_records_unless_the_layer_also_reads_data`, and the script.
