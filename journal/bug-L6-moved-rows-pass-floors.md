# L6: rows that moved outside autograd passed the floors

- **Found by** a model, as developer.
- **Symptom.** If `forward` reordered rows in NumPy, or kept them for the next batch, one patient counted as many. That patient's
  expert was published, with a cosine of 0.999 to the features.
- **Cause.** The replay found no dependency on the input, and assumed the input's order.
- **Fix.** Such a pass is repeated with half of its rows permuted. Unless the tokens of those rows alone change, the round is
  refused.
- **Test.** `test_rows_that_move_outside_of_autograd_are_refused`, `test_rows_that_keep_their_order_outside_of_autograd_count`.
- **Costs and limits.** Up to four more forward passes in each verification of such a model. The order is still assumed with
  `record_routing`, with fewer than three rows, with a ragged or opaque argument, and for tokens that are mostly noise. Moved rows
  that are added to rows in order are not detected. A model that reads its features from an attribute, and receives only labels,
  is now refused.
