# L6: rows that moved outside autograd passed the floors

- **Found by** a model, as developer.
- **Symptom.** If `forward` reordered rows in NumPy, or kept them for the next batch, one patient counted as many. That patient's
  expert was published, with a cosine of 0.999 to the features.
- **Cause.** The replay found no dependency on the input, and assumed the input's order.
- **Fix.** Such a pass is repeated with half of its rows permuted. Unless the tokens of those rows alone change, the round is
  refused.
- **Test.** `test_rows_that_move_outside_of_autograd_are_refused`, `test_rows_that_keep_their_order_outside_of_autograd_count`.
- **Costs and limits.** Up to four more forward passes in each verification of such a model. The order is still assumed with
  `record_routing`, with fewer than three rows, with a ragged or opaque argument, and for tokens that are mostly noise. For moved rows
  that are added to rows in order, see [L6b](bug-L6b-numpy-mixup-passes-floors.md).
  A delay of more than eight passes is not detected.
- **Regression.** The first fix refused a model that reads its features from an attribute and receives only labels. If the
  permutation changes no token, the pass now runs nine times on one copy with the real arguments, and nine times with their first
  row repeated. Equal tokens show that no argument reaches them, and their order is assumed.
  Test: `test_features_in_an_attribute_count_if_forward_receives_only_labels`.
