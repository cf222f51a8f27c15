# G25b: with NumPy, weight decay disabled the router's protection

- **Found by** a model, while it fixed G25 for PyTorch.
- **Symptom.** The sum of the published router rows gave the features of the one patient of a withheld expert, with a cosine of
  0.99.
- **Cause.** Rows were centered only if they cancelled. Decay hides the cancellation, and only the PyTorch client removes it
  first.
- **Fix.** For NumPy and the command line, two or more sent rows are always centered if the layer's unsent experts have fewer than
  `min_records` records together. That needs no base, so a repeated submission keeps its id.
- **Test.** `test_decayed_router_rows_of_a_numpy_submission_do_not_sum_to_a_withheld_row`.
- **Costs and limits.** In such a layer the sent rows lose their common shift; the cost in accuracy was not measured. For a
  cancellation within a subset of the sent rows, see [G25c](bug-G25c-decay-hides-cancellation-in-router-subset.md).
