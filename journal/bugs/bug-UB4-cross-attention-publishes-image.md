# UB4: cross-attention publishes the one real image

**Found by.** A model, as tester.

**Broken promise.** PRIV-15, and docs/floors.md: a row whose input to a branch is zero, or equals that of most rows, is a
placeholder and no record.

**Symptom.** `nn.MultiheadAttention(query, images, images)` receives zero-filled image features for all but one of 1,024 patients.
Nothing is withheld, and that patient's features span the delta of the value projection (share 1.000).

**Cause.** `BranchObserver._add_hook` in python/moefed/torch/observe/observers.py uses `_select_first_input`, so only the query is
searched for placeholders.

**Script.** tests/known_bugs/training/cross_attention_publishes_image.py; `--control` omits the trigger.

**Fix.** The `value` of `nn.MultiheadAttention`, and the `memory` of torch's transformer decoders, have their own placeholder
filter.

**Costs and limits.** One more comparison in each call, until the module meets the floors. Other libraries' attention modules are
still judged by their first input.

**Test.** `test_cross_attention_counts_no_placeholder_of_its_memory`.
