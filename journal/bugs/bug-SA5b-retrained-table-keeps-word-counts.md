# SA5b: retrained table keeps word counts

**Found by.** A model, in the review of documented limits.

**Symptom.** An output layer that is restored to the base and trained again publishes the row of a word with 8 records.

**Cause.** It shared one meter with the embedding, which keeps the whole round's training.

**Fix.** Each tensor of an embedding or an output layer has its own meter, and a bias is sampled too.

**Costs and limits.** Words are counted on the host once for each such tensor, not timed. A router and its experts still share a
meter (SA5c).

**Test.** `test_output_layer_that_trains_again_from_the_base_has_only_its_later_words`.
