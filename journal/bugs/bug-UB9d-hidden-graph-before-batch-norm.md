# UB9d: a hidden graph before a BatchNorm counts unlabelled rows

**Found by.** A model, while fixing UB9c.

**Symptom.** As UB9c, if compiled or checkpointed code, a recurrent or sequence-first layer, or an unlisted operation lies between
the module and the BatchNorm.

**Open.** The fix of UB9c does not cover these. A compiled pass is one node, and a checkpoint lets each saved index be read only
once.

**Test.** `test_layer_before_attention_and_a_batch_norm_counts_only_labelled_rows[True]`, expected to fail.
