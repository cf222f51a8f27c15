# YB2: a categorical initial state publishes the only series

- **Found by:** A model, as tester.
- **Promise:** PRIV-15; docs/floors.md: a tensor is withheld until 64 records have shaped it, and blank inputs are no records.
- **Symptom:** A GRU starts from the embedding of one of four age bands, and 1 of 1,024 synthetic patients has a series. The receipt says
  `visits: 1 of 64 records`, but `weight_hh_l0` is published. After four steps, that delta identifies the patient's first visit among 10,000
  candidates (cosine 0.995; next 0.822). After 32 steps, the script's simple projection did not. Before the fix of VC11 the tensor was
  withheld.
- **Cause:** `create_state_locator` in python/moefed/torch/observe/recurrent_states.py credits every row whose state is not that of the
  majority. Rows with a blank series and one of a few states span only a few public directions.
- **Script:** tests/known_bugs/training/categorical_initial_state_publishes_series.py.

**Fix.** The fix of VC11 is undone, because this leak is worse than its withheld layer. Counting only distinct states would not
suffice: states that are computed from one number, such as an age, also span few directions.
